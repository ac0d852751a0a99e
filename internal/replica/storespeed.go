package replica

import (
	"cmp"
	"sync"
	"time"

	"meridian/internal/replica/handover"
)

// While a leader's store is behind, the services that write most sit out their turns on every replica. So no follower's store shows
// what it would have made them wait. All write the same checkpoints, though, and one that is k times as fast at that is taken to cause
// a k-th of the wait.

// A storeSpeed times a replica's checkpoints. Any lane may use it.
type storeSpeed struct {
	mu    sync.Mutex
	since time.Duration // when the one that is being written was begun, or 0
	size  float64       // of that, in full checkpoints
	usual time.Duration // for a full one
}

func (s *storeSpeed) begin(now time.Duration, size float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.since, s.size = now, max(size, 1)
}

func (s *storeSpeed) end(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.usual, s.since = max(s.present(now), s.usual*3/4), 0 // one small checkpoint doesn't make a store fast
}

func (s *storeSpeed) present(now time.Duration) time.Duration {
	if s.since == 0 {
		return 0
	}
	return time.Duration(float64(now-s.since) / s.size)
}

// checkpointTime returns how long a full checkpoint takes, or 0 if none has been begun.
func (s *storeSpeed) checkpointTime(now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.usual, s.present(now))
}

// measureStoreWait takes calls to have waited for as long as the leader's store has been behind, or has made writes dearer, up to one window.
func (l *leader) measureStoreWait() time.Duration {
	s, now := &l.succession, l.r.world.Elapsed()
	if !l.proposer.storeBehind && l.r.state.writePrice == 0 || !l.r.delays.store.writing() {
		s.storeKeptUpAt = now
	}
	return min(now-cmp.Or(s.storeKeptUpAt, l.since), l.r.limits.DelayWindow.Get())
}

func (s *storeSpeed) writing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.since != 0
}

// storeWaitAt returns the wait for its store that a follower would have in place of the leader's.
func (l *leader) storeWaitAt(follower int, own handover.Delay) time.Duration {
	d := &l.r.delays
	theirs, ours := d.pongs[follower].checkpoint, d.store.checkpointTime(l.r.world.Elapsed())
	if theirs == 0 || theirs >= ours {
		return own[handover.Store]
	}
	return time.Duration(float64(own[handover.Store]) * float64(theirs) / float64(ours))
}
