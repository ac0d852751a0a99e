package scheduler

import (
	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/host/fifo"
)

// A Ring holds one tenant's services of a shard that have work. Those that were idle before are kept apart, and go first while
// they have used less than half of a round. So a service with little to do doesn't wait for a turn of each that has a
// backlog. FQ-CoDel (RFC 8290) treats sparse flows in the same way.
//
// A service that has been woken keeps that place for several turns, if few others want it. One turn may be too little for
// the calls that gathered during a long entry. Among thousands with a backlog, it might then never be idle again.
type Ring[S comparable] struct {
	Woken fifo.Queue[S] // they have had few turns since they were idle
	Busy  fifo.Queue[S]
}

// Len counts the services.
func (r *Ring[S]) Len() int { return r.Woken.Len() + r.Busy.Len() }

// RingQueues is how many queues a ring has.
const RingQueues = 2

// Queues returns them in the order in which a checkpoint has them.
func (r *Ring[S]) Queues() [RingQueues]*fifo.Queue[S] { return [...]*fifo.Queue[S]{&r.Woken, &r.Busy} }

// Next returns the queue whose turn it is, when so much of the round's budget has been spent.
func (r *Ring[S]) Next(spent, budget int64) *fifo.Queue[S] {
	if r.Busy.Len() == 0 || r.Woken.Len() > 0 && 2*spent < budget {
		return &r.Woken
	}
	return &r.Busy
}

// PutBack takes a service that has had a whole turn from one of the queues, and still has work. It counts that service's turns
// since it was idle.
func (r *Ring[S]) PutBack(s S, from *fifo.Queue[S], wokenTurns *int, l *limits.Host) {
	if from == &r.Woken {
		if *wokenTurns++; l.MaxTurns.Reached(*wokenTurns * (r.Woken.Len() + 1)) {
			from = &r.Busy
		}
	}
	from.Push(s)
}

// Remove takes a service out of whichever queue has it.
func (r *Ring[S]) Remove(s S) {
	for _, q := range r.Queues() {
		for range q.Len() {
			if other := q.Pop(); other != s {
				q.Push(other)
			}
		}
	}
}
