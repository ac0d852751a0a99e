package wal

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A frame is a header, its entries and zeros up to the next boundary. All numbers are little-endian.
//
//	header  checksum:8  magic:4  link and damaged:4  then the words of header.words, 8 bytes each
//	entry   checksum:8  term:8  length:4  data
//
// Checksums are seeded with a secret of the log's. Without it a client could put a frame inside its
// call, to be found one day in a recycled segment. The header covers its entries' checksums.
//
// A log that was rolled back uses the same numbers again, and a backup can bring back frames of the branch that was left. So
// a frame names the one before it by a link too, which is that frame's checksum: 31 bits of it, with damaged as the lowest.
const (
	frameMagic       = 0x4d52_4631
	headerBytes      = 16 + 8*13
	entryHeaderBytes = 20

	// frameAlignment divides the offset of every frame, whichever options it was written with.
	frameAlignment = 64
	// blockBytes is the unit that a disk may tear, and that direct I/O must be aligned to.
	blockBytes = 4096
)

var le = binary.LittleEndian

// A header describes the whole log as of one frame.
type header struct {
	Number   uint64
	Previous uint64 // the frame before this in the chain: Number-1, except just after damage
	Oldest   uint64 // the frame that the chain starts at
	State
	Damaged             bool
	BaseIndex, BaseTerm uint64

	FirstIndex uint64 // of this frame's entries
	BodyBytes  uint64
	BodySum    uint64

	OldestSeal uint64 // the Seal of the frame that the chain starts at, unless that is this one

	Link uint32 // the Seal of the frame before this in the chain
	Seal uint32 // from its checksum
}

func sealOf(frame []byte) uint32 { return le.Uint32(frame) &^ 1 }

func (h *header) words() [13]*uint64 {
	return [...]*uint64{
		&h.Number, &h.Previous, &h.Oldest, &h.Term, &h.Vote, &h.Commit, &h.Stable,
		&h.BaseIndex, &h.BaseTerm, &h.FirstIndex, &h.BodyBytes, &h.BodySum, &h.OldestSeal,
	}
}

// encodeFrame fills buf, which must be large enough, and returns the header as it is written.
func encodeFrame(buf []byte, secret uint64, h header, entries []Entry) header {
	rest := buf[headerBytes:]
	for _, e := range entries {
		size := entryHeaderBytes + len(e.Data)
		le.PutUint64(rest[8:], e.Term)
		le.PutUint32(rest[16:], uint32(len(e.Data)))
		copy(rest[entryHeaderBytes:], e.Data)
		sum := xxh3.HashSeed(rest[8:size], secret+e.Index)
		le.PutUint64(rest, sum)
		h.BodyBytes += uint64(size)
		h.BodySum += sum
		rest = rest[size:]
	}
	clear(rest)

	le.PutUint32(buf[8:], frameMagic)
	le.PutUint32(buf[12:], h.Link)
	if h.Damaged {
		buf[12] |= 1
	}
	for i, word := range h.words() {
		le.PutUint64(buf[16+8*i:], *word)
	}
	le.PutUint64(buf, xxh3.HashSeed(buf[8:headerBytes], secret))
	h.Seal = sealOf(buf)
	return h
}

// decodeHeader reads the header that starts buf, if an intact one does.
func decodeHeader(buf []byte, secret uint64) (h header, ok bool) {
	if len(buf) < headerBytes || le.Uint32(buf[8:]) != frameMagic ||
		le.Uint64(buf) != xxh3.HashSeed(buf[8:headerBytes], secret) {
		return header{}, false
	}
	h.Damaged, h.Link, h.Seal = buf[12]&1 != 0, le.Uint32(buf[12:])&^1, sealOf(buf)
	for i, word := range h.words() {
		*word = le.Uint64(buf[16+8*i:])
	}
	return h, true
}

// decodeFrame reads the frame that starts buf, if an intact one does. The slots have their terms,
// their sizes and their offsets from the start of the frame.
func decodeFrame(buf []byte, secret uint64) (h header, slots []slot, ok bool) {
	h, ok = decodeHeader(buf, secret)
	if !ok || h.BodyBytes > uint64(len(buf)-headerBytes) {
		return header{}, nil, false
	}
	buf = buf[:headerBytes+h.BodyBytes]
	var sum uint64
	for offset := int64(headerBytes); offset < int64(len(buf)); {
		e, ok := decodeEntry(buf[offset:], secret, h.FirstIndex+uint64(len(slots)))
		if !ok {
			return header{}, nil, false
		}
		sum += le.Uint64(buf[offset:])
		size := int64(entryHeaderBytes + len(e.Data))
		slots = append(slots, slot{term: e.Term, size: size, offset: offset})
		offset += size
	}
	return h, slots, sum == h.BodySum
}

// decodeEntry reads the entry that starts buf, if it is intact and has this index.
func decodeEntry(buf []byte, secret, index uint64) (Entry, bool) {
	if len(buf) < entryHeaderBytes {
		return Entry{}, false
	}
	size := entryHeaderBytes + uint64(le.Uint32(buf[16:]))
	if size > uint64(len(buf)) || le.Uint64(buf) != xxh3.HashSeed(buf[8:size], secret+index) {
		return Entry{}, false
	}
	return Entry{Index: index, Term: le.Uint64(buf[8:]), Data: buf[entryHeaderBytes:size:size]}, true
}

func roundUp(n, unit int64) int64 { return (n + unit - 1) / unit * unit }
