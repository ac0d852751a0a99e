package store

import (
	"cmp"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Cutting a space out takes a write to the manifest, which is not worth it for less than leastLeftoverBytes.
	leastLeftoverBytes = 64 << 10
	leftoversAtOnce    = 32
	maxLeftovers       = 1 << 16
	// While compactions wait for moves, so do leftovers that can take no more than this part of the disk's spare space.
	leftoverShare = 8
)

// leftovers are the dropped spaces that were too small to be cut out at once. Compactions find them in a store that is busy, but
// a quiet one has none. A space is never used again, so it can be cut out at any time.
type leftovers struct {
	mu     sync.Mutex
	spaces []SpaceID
}

func (l *leftovers) add(sp SpaceID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.spaces) < maxLeftovers {
		l.spaces = append(l.spaces, sp)
	}
}

func (l *leftovers) take() (sp SpaceID, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if ok = len(l.spaces) > 0; ok {
		sp, l.spaces = l.spaces[0], l.spaces[1:]
	}
	return sp, ok
}

func (l *leftovers) mostBytes() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return int64(len(l.spaces)) * exciseBytes
}

// reclaim gives back the room of what is dropped and large. If a crash prevents it, compactions do.
func (s *Store) reclaim(spaces []SpaceID) error {
	turns := s.newTurns()
	for _, sp := range spaces {
		turns.yield() // a drain drops thousands
		size, err := s.exciseFrom(exciseBytes, spaceRange(sp))
		if err != nil {
			return err
		} else if size >= leastLeftoverBytes && size < exciseBytes {
			s.leftovers.add(sp)
		}
	}
	return nil
}

// exciseFrom cuts out a range if it takes at least so many bytes, and returns how many it took.
func (s *Store) exciseFrom(least uint64, r pebble.KeyRange) (uint64, error) {
	size, err := s.db.EstimateDiskUsage(r.Start, r.End)
	if err == nil && size >= least {
		err = s.excise(r)
	}
	return size, err
}

// FreeLeftovers gives back the room of some small spaces that have been dropped, unless that would cancel a compaction.
// It is for a background lane, about once a second.
func (s *Store) FreeLeftovers() {
	if s.enter() != nil {
		return
	}
	defer s.leave()
	if s.compactions.isPostponed() && s.leftovers.mostBytes() < s.SpareBytes()/leftoverShare {
		return
	}
	for range leftoversAtOnce {
		if !s.scheduler.isFree() && !s.compactions.keepsSlot() {
			return
		}
		sp, ok := s.leftovers.take()
		if !ok {
			return
		}
		if _, err := s.exciseFrom(leastLeftoverBytes, spaceRange(sp)); cmp.Or(s.fail(err), s.Err()) != nil {
			return
		}
	}
}
