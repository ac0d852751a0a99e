package router

import "time"

// All calls to a group share one connection and the leader's queue, and both are in order. So a gateway has only about
// LargeCallsBytes of large calls on their way to a group, and services that have more take turns. Small calls don't count.
//
// The window begins at FirstLargeCallsBytes, and grows by what has lately been answered in time. So a sudden flood gets
// little into the leader's queue, and a group that keeps up has the whole window after a few round trips.
//
// Nothing says when a call has reached the log, and its answer may be long in coming, if its service is slow or frozen.
// So a call stops counting when it is answered, or after one to two periods, each of QueueTarget and a round trip.
//
// A slow group takes longer than that over every call. So an answer is also in time if it is not much later than the group's quickest.

// largeCalls is the window for the large calls to one group.
type largeCalls struct {
	recent, older *largeBytes   // of the calls that were sent in this period and in the last; nil for none
	since         time.Duration // the start of this period
	waiting       []*service    // in the order of their turns; some may have left the group since
}

type largeBytes struct{ out, answered int }

func (t *tracker) isLarge(c *call) bool {
	return t.cfg.Limits.Replica.SmallCallBytes.Exceeded(len(c.payload))
}

// endPeriod does so if that is due.
func (t *tracker) endPeriod(g *group) {
	w := &g.large
	if age := t.now - w.since; t.limits.QueueTarget.Reached(g.overdue(age)) {
		if w.recent, w.older, w.since = nil, w.recent, t.now; t.limits.QueueTarget.Reached(g.overdue(age / 2)) {
			w.older = nil
		}
	}
}

func (t *tracker) hasRoom(g *group) bool {
	t.endPeriod(g)
	var sum largeBytes
	for _, bytes := range [...]*largeBytes{g.large.recent, g.large.older} {
		if bytes != nil {
			sum.out, sum.answered = sum.out+bytes.out, sum.answered+bytes.answered
		}
	}
	return !t.limits.LargeCallsBytes.Reached(sum.out) && !t.limits.FirstLargeCallsBytes.Reached(sum.out-sum.answered)
}

func (w *largeCalls) thisPeriod() *largeBytes {
	if w.recent == nil {
		w.recent = new(largeBytes)
	}
	return w.recent
}

// count counts a call that is being sent, until uncount.
func (w *largeCalls) count(c *call) {
	c.countedIn = w.thisPeriod()
	c.countedIn.out += len(c.payload)
}

// countAnswer is called when a call's service has acknowledged it.
func (t *tracker) countAnswer(c *call) {
	if c.countedIn == nil {
		return
	}
	g := c.service.group
	t.endPeriod(g)
	w := &g.large
	if c.countedIn == w.recent || c.countedIn == w.older {
		c.countedIn.answered += len(c.payload)
	} else if t.now-c.sentAt < 2*(g.answerTime.least()+t.limits.QueueTarget.Get()) {
		w.thisPeriod().answered += 2 * len(c.payload) // once for the place that it would have freed
	}
}

func (c *call) uncount() {
	if c.countedIn != nil {
		c.countedIn.out -= len(c.payload)
		c.countedIn = nil
	}
}

// awaitsTurn reports whether a service's next call has to wait for the window, and if so gives the service a place.
func (t *tracker) awaitsTurn(s *service, c *call) bool {
	w := &s.group.large
	if !t.isLarge(c) || len(w.waiting) == 0 && t.hasRoom(s.group) {
		return false
	}
	if s.awaits != w {
		s.awaits, w.waiting = w, append(w.waiting, s)
		t.shrink(s, t.limits.FirstWindow.Use()) // so that its backlog is measured, and refused if it grows too long
	}
	return true
}

// takeTurns lets each of a group's waiting services send one call, for as long as there is room.
func (t *tracker) takeTurns(g *group) {
	for w := &g.large; len(w.waiting) > 0 && t.hasRoom(g); {
		s := w.waiting[0]
		if w.waiting[0], w.waiting = nil, w.waiting[1:]; s.awaits != w {
			continue
		}
		if s.awaits = nil; s.group == g && s.maySend() {
			t.dispatch(s, s.firstHeld())
			t.release(s)
		}
	}
}
