package store

import (
	"bytes"
	"maps"
	"slices"

	"meridian/internal/protocol/wire"
)

// AppendDelta encodes what a checkpoint changes in the one before it. It reports false if that is more than single keys.
func (c *Checkpoint) AppendDelta(b []byte) ([]byte, bool) {
	if len(c.drops)+len(c.owns)+len(c.started)+len(c.tracked)+len(c.piles)+len(c.rangeDrops) > 0 {
		return nil, false
	}
	b = wire.Uint(wire.Bytes(b, bytes.Join(c.state, nil)), len(c.totals))
	for _, t := range c.totals {
		b = wire.Bytes(wire.Fixed(b, uint64(t.Space)), encodeSum(t.Sum))
	}
	var pairs []byte
	for _, in := range c.parts {
		for _, sp := range slices.Sorted(maps.Keys(in.changes.latest)) {
			pairs = pairs[:0]
			for i := in.changes.latest[sp].head; i != 0; i = in.changes.changes[i].previous {
				if a := in.changes.changes[i].address; a != 0 {
					r := in.memory.at(a)
					pairs = AppendChange(pairs, r.key(), r.value(), !r.absent)
				}
			}
			b = wire.Bytes(wire.Fixed(b, uint64(sp)), pairs)
		}
	}
	return b, true
}

// ApplyDelta puts a peer's changes in the cache, and returns what cuts the checkpoint that they lead to.
func (s *Store) ApplyDelta(index uint64, delta []byte) (cut func() *Checkpoint, err error) {
	r := wire.Read(delta)
	state := r.Bytes()
	var totals []Total
	for n := r.Uint(); n > 0 && r.Err() == nil; n-- {
		totals = append(totals, Total{SpaceID(r.Fixed()), decodeSum(r.Bytes())})
	}
	for r.More() {
		sp := SpaceID(r.Fixed())
		if EachChange(r.Bytes(), func(key, value []byte, present bool) error {
			if present {
				s.Set(sp, key, value)
			} else {
				s.Unset(sp, key)
			}
			return nil
		}) != nil {
			r.Fail()
		}
	}
	s.Trim()
	return func() *Checkpoint {
		c := s.Cut(index, [][]byte{state})
		c.Claim(totals)
		return c
	}, r.Err()
}
