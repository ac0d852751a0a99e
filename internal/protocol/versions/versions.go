// Package versions writes, reads and compares the versions of a build's formats.
package versions

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Set has the version of each format that replicas keep or share. Versions only rise, and new ones are added
// at the end, so the older of two sets sorts first. Builds that named none have the empty set.
type Set []int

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

// Of takes a set as messages hold it.
func Of(versions []uint32) (s Set) {
	for _, version := range versions {
		s = append(s, int(version))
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
	return fmt.Errorf("%s (formats %v) is older than %s (formats %v), and only `meridian rollout` takes a grid to newer formats", a, ofA, b, ofB)
}
