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

// markPrefix begins the name of an empty file in a replica's data folder. A name needs no space, and no flipped
// bit in a file changes it.
const markPrefix = "formats-"

// Mark returns the name of the file that marks a folder as written by this build.
func Mark() string { return Current.Mark() }

// Mark returns the name of the mark of the builds that have these formats.
func (s Set) Mark() string { return markPrefix + s.String() }

// Fence is the name of a further mark, which keeps d62a20c off a disk once a rollout has begun. That build can't switch to
// another, and takes this for the mark of later formats. The zero sorts it first, where its `meridian up` looks.
const Fence = markPrefix + "024.7.19.6.6.4.1"

// IsMark reports whether a file's name is that of a mark, of any build.
func IsMark(name string) bool { return strings.HasPrefix(name, markPrefix) }

// Marked returns the sets that a folder is marked with. It has more than one only if folders have been mixed.
func Marked(dir string) (sets []Set, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if text, is := strings.CutPrefix(entry.Name(), markPrefix); is && entry.Name() != Fence {
			sets = append(sets, Parse(text))
		}
	}
	return sets, err
}
