// Package sst writes and scans Pebble's tables in bulk.
//
// Pebble's own writer copies each byte four times, and its iterator twice, with a pooled buffer and several calls for each block of
// 4 KiB. That was most of what a copy cost. Here a pair is copied once, to where it lies in the file, and is read where it lies.
// Pebble still does all point reads and compactions. See journal/tables-in-one-pass.md.
//
// It knows the one format that the store uses: Pebble's v4, with rows, CRC-32C, no compression, and keys in the order of their bytes.
//
//	table   data blocks, filter, index blocks, top index, deleted ranges, properties, list of the last three, footer
//	block   entries, the offsets of those that share nothing (4 bytes each), their number (4), compression (1), checksum (4)
//	entry   bytes shared with the key before, bytes not shared, length of the value (all varints), the rest of the key, the value
//
// The keys of all but the properties and the list end in a tag of 8 bytes: a kind and a sequence number. An index has a key for each
// block that is not below any of the block's, and where that block is. The tests hold all this against Pebble.
package sst

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrMalformed reports a table that is not as any writer has left it.
var ErrMalformed = errors.New("the table is malformed")

// A table ends with its format's number, which no checksum covers, and Pebble's magic.
const (
	Format = "\x04\x00\x00\x00"
	Magic  = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
)

// These suit a database whose hot pairs are cached above it. journal/store-tuning.md has the measurements.
const (
	BlockBytes       = 4 << 10
	IndexBlockBytes  = 8 << 10
	FilterBitsPerKey = 10
)

const (
	footerBytes  = 53
	checksumCRC  = 1 // the footer's first byte
	trailerBytes = 5 // of a block: its compression and checksum
	tagBytes     = 8

	kindDelete        = 0
	kindSet           = 1
	kindDeleteRange   = 15
	kindSeparator     = 17
	kindSetWithDelete = 18
	kindDeleteSized   = 23
	obsoleteBit       = 64 // of a kind: a newer entry of the same table hides this one

	separatorTag = 1<<64 - 1<<8 | kindSeparator

	// The value of a kindSet begins with a byte in which these bits say that it lies elsewhere. Only a hidden one does.
	elsewhereBits = 0xc0
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// checksum is given a block with its byte of compression.
func checksum(block []byte) uint32 {
	c := crc32.Checksum(block, castagnoli)
	return (c>>15 | c<<17) + 0xa282ead8
}

// A handle says where a block is, without its trailer.
type handle struct{ offset, length uint64 }

func (h handle) append(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, h.offset), h.length)
}

func cutHandle(b []byte) (h handle, rest []byte, ok bool) {
	offset, n := binary.Uvarint(b)
	if n <= 0 {
		return h, nil, false
	}
	length, m := binary.Uvarint(b[n:])
	if m <= 0 {
		return h, nil, false
	}
	return handle{offset, length}, b[n+m:], true
}
