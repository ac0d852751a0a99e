package store

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A Sum summarises a set of pairs, in whatever order they were written and in whichever space.
// It exposes accidents, such as a lost page or a replica that diverged, but not forgery.
type Sum struct {
	Digest      uint64
	Bytes, Keys int64
}

// SumOf returns the sum of one pair.
func SumOf(key, value []byte) Sum {
	var both [16]byte
	binary.LittleEndian.PutUint64(both[:], xxh3.Hash(key))
	binary.LittleEndian.PutUint64(both[8:], xxh3.Hash(value))
	return Sum{Digest: xxh3.Hash(both[:]), Bytes: int64(len(key) + len(value)), Keys: 1}
}

// Plus returns the sum with t's pairs added.
func (s Sum) Plus(t Sum) Sum { return Sum{s.Digest + t.Digest, s.Bytes + t.Bytes, s.Keys + t.Keys} }

// Minus returns the sum with t's pairs taken away.
func (s Sum) Minus(t Sum) Sum { return Sum{s.Digest - t.Digest, s.Bytes - t.Bytes, s.Keys - t.Keys} }
