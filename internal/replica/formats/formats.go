// Package formats says which builds of Meridian can share a grid and a disk: those with the same formats.
//
// An entry that one build commits and another can't apply stops its group, and a log that holds entries of two
// formats can be read by neither. So builds are compared before they meet, and never by what they then send.
package formats

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"meridian/internal/protocol/versions"
	"meridian/internal/statemachine/host"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/registry"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// Current is the set of this build.
var Current versions.Set = slices.Concat(machine.Formats, host.Formats, registry.Formats, store.Formats, wal.Formats)

// lastRelease is the set of 409739d9, the oldest build that this one takes a grid over from.
var lastRelease = versions.Set{27, 8, 20, 7, 6, 4}

// ErrTooOld says what to do with a grid that is older than that.
var ErrTooOld = errors.New("this build takes over only a grid of the release 409739d9 or later. First run `meridian rollout` with " +
	`that release's program, and then with this one: see "From an older release" in docs/upgrading.md`)

// TooOld reports whether a grid or a disk with these formats must first be taken to the last release. The empty set is not known to be.
func TooOld(s versions.Set) bool { return len(s) > 0 && slices.Compare(s, lastRelease) < 0 }

// CheckAge returns an ErrTooOld if TooOld holds for the formats of what is named.
func CheckAge(what string, s versions.Set) error {
	if TooOld(s) {
		return fmt.Errorf("%s (formats %v) is too old: %w", what, s, ErrTooOld)
	}
	return nil
}

// markPrefix begins the name of an empty file in a replica's data folder. A name needs no space, and no flipped
// bit in a file changes it.
const markPrefix = "formats-"

// Mark returns the name of the file that marks a folder as written by this build.
func Mark() string { return MarkOf(Current) }

// MarkOf returns the name of the mark of the builds that have these formats.
func MarkOf(s versions.Set) string { return markPrefix + s.String() }

// firstReleasesBar is a file that earlier builds have left beside their marks, to keep the first release off the disk. It names no formats.
const firstReleasesBar = markPrefix + "024.7.19.6.6.4.1"

// IsMark reports whether a file's name is that of a mark, of any build.
func IsMark(name string) bool { return strings.HasPrefix(name, markPrefix) }

// Marked returns the sets that a folder is marked with. It has more than one only if folders have been mixed.
func Marked(dir string) (sets []versions.Set, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if text, is := strings.CutPrefix(entry.Name(), markPrefix); is && entry.Name() != firstReleasesBar {
			sets = append(sets, versions.Parse(text))
		}
	}
	return sets, err
}
