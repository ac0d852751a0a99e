package store

import (
	"bytes"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// The keys in Pebble. Numbers are big-endian.
//
//	0                 the id and progress of an unfinished restore; never sent to a peer
//	0 0               the sum of what that has brought of the space that it has reached
//	1                 the last checkpoint's index, and the length of its state
//	1 0 piece:3       that state, in pieces
//	1 1 space:8       the total of a space, as of that checkpoint
//	1 2               the sum of the pairs before the totals. It says that every space with pairs has a total, or is a copy
//	2 space:8 0       the progress of the space's ingest
//	2 space:8 0 0     empty: ranges of the space have been dropped
//	2 space:8 0 0 0   only ever deleted: see Checkpoint.mustWiden
//	2 space:8 1 key   a value
const (
	tagRestore = iota
	tagSaved
	tagSpaces
	tagEnd

	inSpaceArrival = 0
	inSpaceData    = 1
	inSpaceEnd     = 2

	dataPrefixBytes = 10
)

var (
	be = binary.BigEndian

	restoreKey  = []byte{tagRestore}
	tallyKey    = []byte{tagRestore, 0}
	savedKey    = []byte{tagSaved}
	completeKey = []byte{tagSaved, 2}

	restoreRange = pebble.KeyRange{Start: restoreKey, End: savedKey}
	savedRange   = pebble.KeyRange{Start: savedKey, End: []byte{tagSpaces}}
	totalsRange  = pebble.KeyRange{Start: []byte{tagSaved, 1}, End: savedRange.End}
	sharedRange  = pebble.KeyRange{Start: savedKey, End: []byte{tagEnd}}
	wholeRange   = pebble.KeyRange{Start: restoreKey, End: []byte{tagEnd}}
)

func appendSpaceKey(buf []byte, sp SpaceID, part byte) []byte {
	return append(be.AppendUint64(append(buf, tagSpaces), uint64(sp)), part)
}

func appendDataKey(buf []byte, sp SpaceID, key []byte) []byte {
	return append(appendSpaceKey(buf, sp, inSpaceData), key...)
}

// spaceOfKey reports false for a key that is in no space.
func spaceOfKey(key []byte) (SpaceID, bool) {
	if len(key) < dataPrefixBytes || key[0] != tagSpaces {
		return 0, false
	}
	return SpaceID(be.Uint64(key[1:])), true
}

func totalKey(sp SpaceID) []byte { return be.AppendUint64(bytes.Clone(totalsRange.Start), uint64(sp)) }

func cutTotalKey(key []byte) (SpaceID, bool) {
	if number, is := bytes.CutPrefix(key, totalsRange.Start); is && len(number) == 8 {
		return SpaceID(be.Uint64(number)), true
	}
	return 0, false
}

func arrivalKey(sp SpaceID) []byte { return appendSpaceKey(nil, sp, inSpaceArrival) }

func holesKey(sp SpaceID) []byte { return append(arrivalKey(sp), 0) }

func wideningKey(sp SpaceID) []byte { return append(holesKey(sp), 0) }

// spaceRange covers a space's values and its records.
func spaceRange(sp SpaceID) pebble.KeyRange {
	return pebble.KeyRange{Start: arrivalKey(sp), End: appendSpaceKey(nil, sp, inSpaceEnd)}
}

// dataRange covers a space's values from a key on.
func dataRange(sp SpaceID, from []byte) pebble.KeyRange {
	return pebble.KeyRange{Start: appendDataKey(nil, sp, from), End: appendSpaceKey(nil, sp, inSpaceEnd)}
}
