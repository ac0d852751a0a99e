package store

import "bytes"

// After a restart the cache is empty, and a large service with a backlog of calls would read its state back one
// key at a time. Reading it in order costs about a tenth as much for each key. So the store counts misses, and a
// space that has many is worth reading into whatever room the cache has free.

// countMiss notes that a key of a space was read from the disk.
func (in *part) countMiss(sp SpaceID) {
	if in.misses == nil {
		in.misses = map[SpaceID]int{}
	}
	if in.misses[sp]++; in.misses[sp] > in.misses[in.mostMissed] {
		in.mostMissed = sp
	}
}

// MostMissed returns the space of which most keys were read from the disk since the last cut, and how many.
// It returns no misses if the cache has no room to spare.
func (s *Store) MostMissed() (sp SpaceID, misses int) {
	if !s.hasSpareRoom() {
		return 0, 0
	}
	for _, in := range s.parts {
		if n := in.misses[in.mostMissed]; n > misses {
			sp, misses = in.mostMissed, n
		}
	}
	return sp, misses
}

func (s *Store) hasSpareRoom() bool {
	shared := s.room
	return shared.free() > shared.budget/8
}

// A Prefetch reads a space into the cache, in order. Each page takes three steps: Ticket on the machine lane,
// Read on one background lane, and Add on the machine lane. Several pages may be under way at once.
type Prefetch struct {
	store *Store
	space SpaceID

	// On the background lane:
	from  []byte
	ended bool
}

// A Ticket counts the times that the cache had evicted records before a page was read.
type Ticket uint64

// Prefetch starts on a space, which no ingest may be changing.
func (s *Store) Prefetch(sp SpaceID) *Prefetch { return &Prefetch{store: s, space: sp} }

// End forgets the space's misses, on the machine lane.
func (p *Prefetch) End() { delete(p.store.partOf(p.space).misses, p.space) }

// Ticket is to be taken before each Read.
func (p *Prefetch) Ticket() Ticket { return p.store.partOf(p.space).cache.sweeps }

// Read returns about maxBytes of the next pairs, or nil at the end or if the store can't be read. It goes through the
// block cache, because its pages may be too small to be worth opening every table for.
func (p *Prefetch) Read(maxBytes int) (pairs []byte) {
	s := p.store
	if p.ended || s.enter() != nil {
		return nil
	}
	defer s.leave()
	it, err := s.view()
	if err != nil {
		return nil
	}
	r := dataRange(p.space, p.from)
	it.SetBounds(r.Start, r.End)
	pairs = make([]byte, 0, maxBytes+maxBytes/8)
	for it.First(); it.Valid() && len(pairs) < maxBytes; it.Next() {
		pairs = AppendPair(pairs, it.Key()[dataPrefixBytes:], it.Value())
	}
	if p.ended = !it.Valid(); !p.ended {
		p.from = bytes.Clone(it.Key()[dataPrefixBytes:])
	}
	if s.fail(it.Close()) != nil {
		return nil
	}
	return pairs
}

// Add caches those of a page's keys that aren't cached, and reports whether there is room for more.
//
// A key that has changed since the page was read is still cached, unless records have been evicted. In that
// case the page may be out of date, and is dropped.
func (p *Prefetch) Add(pairs []byte, t Ticket) (more bool) {
	if t == p.Ticket() {
		p.store.Warm(p.space, pairs)
	}
	return p.store.hasSpareRoom()
}
