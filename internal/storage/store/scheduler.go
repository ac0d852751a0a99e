package store

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A scheduler lets Pebble run one compaction at a time, as its own would, but none until the store is open.
// Otherwise pebble.Open starts any compaction that is due and waits for it, and compactions are paced to take
// many seconds. It is a pebble.CompactionScheduler, and the grant for the compaction that is running.
type scheduler struct {
	gate *compactionGate
	db   pebble.DBForCompaction

	// Pebble calls TrySchedule with its own lock held, so mu is never held during a call to db.
	mu       sync.Mutex
	free     bool // the one slot
	refused  bool // a compaction has been refused since Pebble was last offered the slot
	closed   bool
	offering sync.WaitGroup
}

// Register implements pebble.CompactionScheduler.
func (s *scheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }

// Unregister implements pebble.CompactionScheduler.
func (s *scheduler) Unregister() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.offering.Wait()
}

// TrySchedule implements pebble.CompactionScheduler. After a refusal, Pebble waits to be offered the slot.
func (s *scheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	granted := s.free && !s.closed
	s.free, s.refused = false, !granted
	return granted, s
}

func (s *scheduler) isFree() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.free
}

// takeIfFree takes the slot for something other than a compaction.
func (s *scheduler) takeIfFree() (taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken, s.free = s.free, false
	return taken
}

// Done gives up the slot: after each compaction, and once when the store has opened.
func (s *scheduler) Done() {
	if s.gate.keep(s.Done) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for again := true; again && !s.closed; again = s.refused {
		s.refused = false
		s.offering.Add(1)
		s.mu.Unlock()
		waiting, _ := s.db.GetWaitingCompaction()
		taken := waiting && s.db.Schedule(s)
		s.offering.Done()
		if s.mu.Lock(); taken {
			return
		}
	}
	s.free = true
}

// The rest of Pebble's interfaces only gives information, which this scheduler has no use for.

func (*scheduler) UpdateGetAllowedWithoutPermission()                {}
func (*scheduler) Started()                                          {}
func (*scheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*scheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
