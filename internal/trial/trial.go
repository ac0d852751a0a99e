// Package trial switches pacing mechanisms off for the comparison in journal/pacing-on-separate-machines.md.
// MERIDIAN_TRIAL is a list such as "rests,Move.DrainBytesPerMs=1GiB".
package trial

import (
	"os"
	"strconv"
	"strings"
)

var settings = func() map[string]string {
	m := map[string]string{}
	for item := range strings.SplitSeq(os.Getenv("MERIDIAN_TRIAL"), ",") {
		name, value, _ := strings.Cut(item, "=")
		m[name] = value
	}
	return m
}()

// Has reports whether the list names something.
func Has(name string) bool {
	_, ok := settings[name]
	return ok
}

// Text returns the value that the list gives a name.
func Text(name string) string { return settings[name] }

// Number returns the number that the list gives a name, or else usual.
func Number(name string, usual int64) int64 {
	if n, err := strconv.ParseInt(settings[name], 10, 64); err == nil {
		return n
	}
	return usual
}
