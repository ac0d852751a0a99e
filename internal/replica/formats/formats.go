// Package formats says which builds of Meridian can share a grid and a disk: those with the same formats.
//
// An entry that one build commits and another can't apply stops its group, and a log that holds entries of two
// formats can be read by neither. So builds are compared before they meet, and never by what they then send.
package formats

import (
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

// markPrefix begins the name of an empty file in a replica's data folder. A name needs no space, and no flipped
// bit in a file changes it.
const markPrefix = "formats-"

// Mark returns the name of the file that marks a folder as written by this build.
func Mark() string { return MarkOf(Current) }

// MarkOf returns the name of the mark of the builds that have these formats.
func MarkOf(s versions.Set) string { return markPrefix + s.String() }

// Fence is the name of a further mark, which keeps d62a20c off a disk once a rollout has begun. That build can't switch to
// another, and takes this for the mark of later formats. The zero sorts it first, where its `meridian up` looks.
const Fence = markPrefix + "024.7.19.6.6.4.1"

// IsMark reports whether a file's name is that of a mark, of any build.
func IsMark(name string) bool { return strings.HasPrefix(name, markPrefix) }

// Marked returns the sets that a folder is marked with. It has more than one only if folders have been mixed.
func Marked(dir string) (sets []versions.Set, err error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if text, is := strings.CutPrefix(entry.Name(), markPrefix); is && entry.Name() != Fence {
			sets = append(sets, versions.Parse(text))
		}
	}
	return sets, err
}
