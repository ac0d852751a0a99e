package sst

import (
	"math/bits"
	"slices"
	"sync"
)

// A filter builds the same bytes as Pebble's writer of Bloom filters, but can pause. Its size follows from the number of keys, so all
// bits are set at a table's end, and for half a million small pairs that would keep calls from their core for 10 ms.
type filter struct {
	hashes []*hashBlock
	count  int
	last   uint32
}

// A hashBlock takes some tens of microseconds to enter.
type hashBlock [2048]uint32

var hashBlocks = sync.Pool{New: func() any { return new(hashBlock) }}

const (
	lineBytes    = 64 // all of a key's bits are in one line of the processor's cache
	lineBits     = 8 * lineBytes
	filterProbes = FilterBitsPerKey * 69 / 100
)

// filterHash is LevelDB's, which takes the last bytes as signed.
func filterHash(key []byte) uint32 {
	const seed, factor = 0xbc9f1d34, 0xc6a4a793
	h := seed ^ uint32(len(key))*factor
	for ; len(key) >= 4; key = key[4:] {
		h = (h + le.Uint32(key)) * factor
		h ^= h >> 16
	}
	if len(key) == 0 {
		return h
	}
	for i, b := range key {
		h += uint32(int8(b)) << (8 * i)
	}
	h *= factor
	return h ^ h>>24
}

func (f *filter) add(key []byte) {
	h, at := filterHash(key), f.count%len(hashBlock{})
	if f.count > 0 && h == f.last {
		return
	}
	if at == 0 {
		f.hashes = append(f.hashes, hashBlocks.Get().(*hashBlock))
	}
	f.hashes[len(f.hashes)-1][at], f.count, f.last = h, f.count+1, h
}

// appendTo ends the filter. It calls pause, which may be nil, between two blocks of hashes.
func (f *filter) appendTo(out []byte, pause func()) []byte {
	if f.count == 0 {
		return append(out, 0, 0, 0, 0, 0)
	}
	lines := (f.count*FilterBitsPerKey+lineBits-1)/lineBits | 1
	start := len(out)
	out = slices.Grow(out, lines*lineBytes+5)[:start+lines*lineBytes]
	set := out[start:]
	clear(set)
	for i, block := range f.hashes {
		if i > 0 && pause != nil {
			pause()
		}
		for _, h := range block[:min(len(block), f.count-i*len(block))] {
			line, step := (*[lineBytes]byte)(set[int(h%uint32(lines))*lineBytes:]), bits.RotateLeft32(h, 15)
			for range filterProbes {
				line[h%lineBits/8] |= 1 << (h % 8)
				h += step
			}
		}
		hashBlocks.Put(block)
	}
	*f = filter{}
	return le.AppendUint32(append(out, filterProbes), uint32(lines))
}
