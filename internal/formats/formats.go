// Package formats says which builds of Meridian can share a grid and a disk: those with the same formats.
//
// An entry that one build commits and another can't apply stops its group, and a log that holds entries of two
// formats can be read by neither. So builds are compared before they meet, and never by what they then send.
package formats

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"meridian/internal/host"
	"meridian/internal/machine"
	"meridian/internal/registry"
	"meridian/internal/store"
	"meridian/internal/wal"
)

// A Set has the version of each format that replicas keep or share. Versions only rise, and new ones are added
// at the end, so the older of two sets sorts first. Builds that named none have the empty set.
type Set []int

// Current is the set of this build.
var Current Set = slices.Concat(machine.Formats, host.Formats, registry.Formats, store.Formats, wal.Formats)

// Parse reads what String has written. Anything else is the empty set.
func Parse(text string) (s Set) {
	for field := range strings.SplitSeq(strings.TrimSpace(text), ".") {
		version, err := strconv.Atoi(field)
		if err != nil {
			return nil
		}
		s = append(s, version)
	}
	return s
}

func (s Set) String() string {
	if len(s) == 0 {
		return "unnamed"
	}
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]int(s)), "[]"), " ", ".")
}

// Compare returns an error that says which of two sides is the older, unless their formats are the same.
func Compare(a string, ofA Set, b string, ofB Set) error {
	switch slices.Compare(ofA, ofB) {
	case 0:
		return nil
	case 1:
		a, ofA, b, ofB = b, ofB, a, ofA
	}
	return fmt.Errorf("%s (formats %v) is older than %s (formats %v), and formats are not converted", a, ofA, b, ofB)
}

// markPrefix begins the name of an empty file in a replica's data folder. A name needs no space, and no flipped
// bit in a file changes it.
const markPrefix = "formats-"

// Mark returns the name of the file that marks a folder as written by this build.
func Mark() string { return markPrefix + Current.String() }

// Marked returns the sets that a folder is marked with. It has more than one only if folders have been mixed.
func Marked(dir string) (sets []Set, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if text, is := strings.CutPrefix(entry.Name(), markPrefix); is {
			sets = append(sets, Parse(text))
		}
	}
	return sets, err
}
