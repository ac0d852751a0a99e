package workload

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// A Duration is written as "200ms".
type Duration time.Duration

// D converts d.
func (d Duration) D() time.Duration { return time.Duration(d) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	v, err := time.ParseDuration(string(text))
	if err != nil || v < 0 || v > maxDuration {
		return fmt.Errorf(`%q is not a length of time such as "200ms", of at most %v`, text, maxDuration)
	}
	*d = Duration(v)
	return nil
}

// A Size is a number of bytes, written as "4KiB".
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	v, err := humanize.ParseBytes(strings.TrimSpace(string(text)))
	if err != nil || v > maxSize {
		return fmt.Errorf(`%q is not a size such as "4KiB", of at most %s`, text, humanize.IBytes(maxSize))
	}
	*s = Size(v)
	return nil
}

// Sizes is one size, or a log-uniform range written as "4KiB..64KiB".
type Sizes struct{ Min, Max Size }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Sizes) UnmarshalText(text []byte) error {
	low, high, isRange := strings.Cut(string(text), "..")
	if !isRange {
		high = low
	}
	if err := s.Min.UnmarshalText([]byte(low)); err != nil {
		return err
	}
	if err := s.Max.UnmarshalText([]byte(high)); err != nil {
		return err
	}
	if s.Min > s.Max {
		return fmt.Errorf("the range %q must give the lower size first", text)
	}
	return nil
}

func (s Sizes) draw(r *random) int64 {
	if s.Min == s.Max {
		return int64(s.Min)
	}
	low := float64(max(s.Min, 1))
	return int64(math.Round(low * math.Exp(r.float()*math.Log(float64(s.Max)/low))))
}

// A Target names a group, by its number or by a word such as "source".
type Target string

// UnmarshalText implements encoding.TextUnmarshaler, so that a number needs no quotes.
func (t *Target) UnmarshalText(text []byte) error {
	*t = Target(text)
	return nil
}

// Number returns the group that t names, if it does so by number.
func (t Target) Number() (int, bool) {
	n, err := strconv.Atoi(string(t))
	return n, err == nil
}
