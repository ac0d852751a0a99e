package admission

import "time"

// A Queue estimates the wait in a queue from how fast that has been served since it was last empty. It doesn't hold
// the items. Its times may be from any clock that never goes back.
type Queue struct {
	Since  time.Duration // when it last became non-empty
	From   time.Duration // the start of the time in which Served were counted
	Served int
}

const (
	// memory is about the longest time over which a queue's rate is measured.
	memory = time.Second
	// fastestGrowth bounds the estimate, as a multiple of the time for which the queue has not been empty. A queue that
	// has hardly been served yet may just be waiting for its turn, and its rate says little. For an estimate of up to memory,
	// the bound rises by as much again for each item that has been served, so that a sudden flood is seen early.
	fastestGrowth = 4
)

// Begin is called when an item joins the empty queue.
func (q *Queue) Begin(now time.Duration) { *q = Queue{Since: now, From: now} }

// Serve is called when an item leaves the queue.
func (q *Queue) Serve(now time.Duration) {
	if q.Served++; now-q.From > memory && q.Served > 1 {
		kept := q.Served / 2
		q.From, q.Served = now-min(now-q.From, longest)/time.Duration(q.Served)*time.Duration(kept), kept
	}
}

// longest keeps the arithmetic from overflowing.
const longest = time.Hour

// Wait estimates how long an item would wait behind so many others.
func (q *Queue) Wait(now time.Duration, length int) time.Duration {
	each := min(now-q.From, longest) / time.Duration(q.Served+1)
	bound := fastestGrowth * min(now-q.Since, longest)
	if bound < memory {
		bound = min(bound*time.Duration(1+q.Served), memory)
	}
	return min(each*time.Duration(min(length, 1<<20)), bound)
}
