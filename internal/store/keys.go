package store

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

// The keys in Pebble. Numbers are big-endian.
//
//	0                 the id and progress of an unfinished restore; never sent to a peer
//	1                 the last checkpoint's index, and the length of its state
//	1 piece:4         that state, in pieces
//	2 space:8 0       the progress of the space's intake
//	2 space:8 0 0     empty: ranges of the space have been dropped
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

	restoreKey = []byte{tagRestore}
	savedKey   = []byte{tagSaved}

	restoreRange = pebble.KeyRange{Start: restoreKey, End: savedKey}
	savedRange   = pebble.KeyRange{Start: savedKey, End: []byte{tagSpaces}}
	sharedRange  = pebble.KeyRange{Start: savedKey, End: []byte{tagEnd}}
	wholeRange   = pebble.KeyRange{Start: restoreKey, End: []byte{tagEnd}}
)

func appendSpaceKey(buf []byte, sp SpaceID, part byte) []byte {
	return append(be.AppendUint64(append(buf, tagSpaces), uint64(sp)), part)
}

func appendDataKey(buf []byte, sp SpaceID, key []byte) []byte {
	return append(appendSpaceKey(buf, sp, inSpaceData), key...)
}

func arrivalKey(sp SpaceID) []byte { return appendSpaceKey(nil, sp, inSpaceArrival) }

func holesKey(sp SpaceID) []byte { return append(arrivalKey(sp), 0) }

// spaceRange covers a space's values and its records.
func spaceRange(sp SpaceID) pebble.KeyRange {
	return pebble.KeyRange{Start: arrivalKey(sp), End: appendSpaceKey(nil, sp, inSpaceEnd)}
}

// dataRange covers a space's values from a key on.
func dataRange(sp SpaceID, from []byte) pebble.KeyRange {
	return pebble.KeyRange{Start: appendDataKey(nil, sp, from), End: appendSpaceKey(nil, sp, inSpaceEnd)}
}
