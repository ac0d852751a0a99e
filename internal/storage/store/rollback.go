package store

import (
	"cmp"
	"maps"
)

// RollBack is [Store.Rewind] for a caller that has no reason to doubt its memory: the cache keeps what the disk has too, of
// services. A busy group's entries take nearly twice as long with an empty cache. See journal/a-warm-catch-up.md.
func (s *Store) RollBack() error {
	_, err := s.rollBack()
	return err
}

// rollBack returns how many more keys of each such space the cache would need, to have half of them.
func (s *Store) rollBack() (lacking map[SpaceID]int64, err error) {
	totals, err := s.claimedTotals()
	if err != nil {
		return nil, cmp.Or(s.Rewind(), err)
	}
	s.life.Lock()
	defer s.life.Unlock()
	if err := s.usable(); err != nil {
		return nil, err
	}
	s.endEra()
	kept := make(map[SpaceID]*int64, len(totals))
	for sp := range totals {
		kept[sp] = new(int64)
	}
	m := machine{room: s.room, adopted: map[SpaceID]*part{}}
	for i, old := range s.parts {
		if i >= Parts && kept[old.only] == nil {
			old.cache.close()
			continue
		}
		old.cache.keepClean(kept)
		in := &part{store: s, cache: old.cache, only: old.only} // a new one, so that a view of the old is broken
		if m.parts = append(m.parts, in); i >= Parts {
			m.adopted[in.only] = in
		}
	}
	s.useMachine(m)
	lacking = make(map[SpaceID]int64, len(totals))
	for sp, total := range totals {
		lacking[sp] = total.Keys/2 - *kept[sp]
	}
	return lacking, nil
}

func (s *Store) claimedTotals() (map[SpaceID]keptTotal, error) {
	snapshot, err := s.pin(sharedRange, false)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	totals, err := snapshot.keptTotals()
	maps.DeleteFunc(totals, func(_ SpaceID, t keptTotal) bool { return !t.claimed })
	return totals, err
}

// keepClean forgets all writes that the disk may lack, and all other spaces than these. It counts the records that each has left.
func (c *cache) keepClean(spaces map[SpaceID]*int64) {
	for sp := range c.uncached {
		if spaces[sp] == nil {
			delete(c.uncached, sp)
		}
	}
	for number := range c.chunks {
		for offset := 0; offset < c.chunks[number].used; {
			p := place{address: c.address(number, offset)}
			p.record = c.at(p.address)
			if offset += int(p.size); p.dead {
				continue
			}
			if count := spaces[p.space]; count != nil && !c.isDirty(p.record) && !c.isFrozen(p.record) {
				*count++
				continue
			}
			p.hash, p.absent = c.index.hash(p.space, p.key()), false // the disk may have a key that was deleted
			c.evict(p)
			c.vacate(p)
		}
	}
	clear(c.unused) // the entries that said so may be replaced
	c.freeze()
	c.thaw()
	c.gaps, c.tracked, c.view, c.spared = gaps{}, nil, nil, 0
	c.sweeps++ // to a Prefetch, this is an eviction
}
