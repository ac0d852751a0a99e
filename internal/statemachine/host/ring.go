package host

import (
	"meridian/internal/statemachine/host/fifo"
)

// A ring holds one tenant's services of a shard that have work. Those that were idle before are kept apart, and go first while
// they have used less than half of a round. So a service with little to do doesn't wait for a turn of each that has a
// backlog. FQ-CoDel (RFC 8290) treats sparse flows in the same way.
//
// A service that has been woken keeps that place for several turns, if few others want it. One turn may be too little for
// the calls that gathered during a long entry. Among thousands with a backlog, it might then never be idle again.
type ring struct {
	woken fifo.Queue[*service] // they have had few turns since they were idle
	busy  fifo.Queue[*service]
}

func (r *ring) len() int { return r.woken.Len() + r.busy.Len() }

func (r *ring) all(yield func(*service) bool) {
	for _, q := range r.queues() {
		for s := range q.All {
			if !yield(s) {
				return
			}
		}
	}
}

const ringQueues = 2

func (r *ring) queues() [ringQueues]*fifo.Queue[*service] {
	return [...]*fifo.Queue[*service]{&r.woken, &r.busy}
}

// next returns the queue whose turn it is, when so much of the round's budget has been spent.
func (r *ring) next(spent, budget int64) *fifo.Queue[*service] {
	if r.busy.Len() == 0 || r.woken.Len() > 0 && 2*spent < budget {
		return &r.woken
	}
	return &r.busy
}

// putBack takes a service that has had a whole turn from one of the queues, and still has work.
func (r *ring) putBack(s *service, from *fifo.Queue[*service]) {
	if from == &r.woken {
		if s.wokenTurns++; s.shard.limits.MaxTurns.Reached(s.wokenTurns * (r.woken.Len() + 1)) {
			from = &r.busy
		}
	}
	from.Push(s)
}

func (r *ring) remove(s *service) {
	for _, q := range r.queues() {
		for range q.Len() {
			if other := q.Pop(); other != s {
				q.Push(other)
			}
		}
	}
}
