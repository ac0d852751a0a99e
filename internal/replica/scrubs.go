package replica

import (
	"sync"

	"meridian/internal/storage/store"
)

// The copies that an entry has taken over are read once more, while their services already run. Damage
// from before the takeover must cost only the copy, so two things wait for this reading. One is the first checkpoint of that entry or a later one,
// after which the copy can't be erased alone. The other is this replica's word that it could
// reach the entry again (Replica.durable), without which the source keeps its copy, and no log or state is given up.
//
// It goes in short steps on the verifier's lane. So it waits for no checkpoint, and one that needs it takes the remaining steps itself.

// takeoverScrubs may be used from any lane.
type takeoverScrubs struct {
	stepping sync.Mutex // held for a step, so the machine lane must not take it
	mu       sync.Mutex
	queue    []*takeoverScrub // oldest first
}

// A takeoverScrub has the copies that one entry has taken over, and that have yet to be read.
type takeoverScrub struct {
	index  uint64
	copies []*store.Scrub
	done   func()
}

// readTakenOver begins with those of the last entry.
func (a *applier) readTakenOver() {
	h, finals := a.host, a.host.Arrivals().TakeFinals()
	if a.lend(finals); len(finals) == 0 {
		return
	}
	scrub := &takeoverScrub{index: a.machine.Index(), done: func() {
		if a.host == h {
			a.unread = a.unread[1:]
			a.report(nil, nil)
		}
	}}
	a.unread = append(a.unread, scrub.index)
	for _, f := range finals {
		scrub.copies = append(scrub.copies, &store.Scrub{Store: a.r.store, Space: f.From, Bytes: f.Sum.Bytes})
	}
	a.scrubs.mu.Lock()
	a.scrubs.queue = append(a.scrubs.queue, scrub)
	a.scrubs.mu.Unlock()
	var step func()
	step = func() {
		if a.scrubStep(scrub.index) {
			a.r.verifier.Lane.Do(step)
		}
	}
	a.r.verifier.Lane.Do(step)
}

// scrubStep goes on with the copies that entries up to an index have taken over, and reports whether any may be left.
func (a *applier) scrubStep(upTo uint64) (more bool) {
	q := &a.scrubs
	q.stepping.Lock()
	defer q.stepping.Unlock()
	s := q.first(upTo)
	if s == nil {
		return false
	}
	for ; len(s.copies) > 0; s.copies = s.copies[1:] {
		more, err := s.copies[0].Step(a.r.cfg.Limits.Transfer.ScrubStepBytes.Use())
		if more {
			return true
		} else if err != nil && a.r.store.Err() != nil { // otherwise the state has been replaced, and nobody waits any more
			a.r.fail(err)
			return false
		}
	}
	q.mu.Lock()
	q.queue = q.queue[1:]
	q.mu.Unlock()
	a.lane.Do(s.done)
	return true
}

// first returns the oldest scrub, if any is of an entry up to an index. After a rollback that may be of a higher one.
func (q *takeoverScrubs) first(upTo uint64) *takeoverScrub {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, s := range q.queue {
		if s.index <= upTo {
			return q.queue[0]
		}
	}
	return nil
}
