package client

import (
	"slices"
	"time"

	"meridian/internal/protocol/pipeline"
)

// A call that has never been accepted may give up its number: its caller has been refused, or it needs a new identity. The calls behind
// that hole can't run, and the flow goes on in one of three ways.
//
//   - Once all their attempts have been refused, it takes their numbers back, and gives them to its next calls.
//   - If one is in doubt, a stray attempt would run as soon as the hole was filled. So the flow leaves the hole for ever, and is closed.
//   - But a closed flow waits for the calls before the hole, and one of those may have its reply put off for an hour. If they don't
//     end soon, the flow fills the hole after all. Each call keeps its number, and those that were refused are withdrawn.

// withdrawn is the deadline of a call that is only to use up its number, or to fetch its outcome.
const withdrawn = pipeline.Withdrawal

// longestHole is how long a call in doubt behind a hole waits for those before the hole to end.
const longestHole = 2 * time.Second

// behindHole reports whether a numbered call is the hole or comes after it.
func (f *flow) behindHole(c *call) bool { return f.hole != nil && c.number >= f.hole.number }

// giveUpNumber leaves a hole of which the gateway knows nothing.
func (l *link) giveUpNumber(c *call) {
	if c == c.flow.first {
		l.unnumber(c)
	} else {
		l.leaveHole(c, false)
	}
}

func (l *link) leaveHole(c *call, known bool) {
	f := c.flow
	if f.hole == nil {
		f.holeAt = l.now
	}
	if !f.behindHole(c) {
		f.hole, f.holeKnown = c, known
	}
}

// takeBack takes back the numbers from a hole on, from the highest down, as far as their calls can't run.
func (l *link) takeBack(f *flow) {
	for f.hole != nil {
		c := f.last
		if f.held != nil {
			c = f.held.prev
		}
		switch {
		case f.hole == f.first && (c.doubted || c.tag != 0 && !f.holeKnown): // that attempt would wait in its group
			l.unnumber(f.hole)
			return
		case c.doubted && l.conn != nil && l.now-f.holeAt >= longestHole:
			l.fillHole(f)
			return
		case c.mayRun():
			return
		case c == f.hole:
			f.hole = nil
		}
		if f.held, f.number, c.number = c, c.number-1, 0; c.done == nil {
			l.remove(c)
		}
	}
}

// fillHole sends the calls from a hole on again. One of which no attempt can run is free to have a new stamp and era.
func (l *link) fillHole(f *flow) {
	hole, stamp := f.hole, time.Now().UnixMilli()
	f.hole = nil
	for c := hole; c != f.held; c = c.next {
		if !c.mayRun() {
			if c.firstSent, c.stampedAt, c.era = stamp, l.now, f.era.Era; c.done == nil {
				c.beginBy = withdrawn
			}
		}
		if c.tag == 0 {
			l.send(c)
		}
	}
}

// unnumber leaves a hole at a call that has never been accepted. It and all behind it are held again, but for those that nobody
// waits for. The flow is closed, unless that would make it wait for earlier calls, and none of these has an attempt that could run.
func (l *link) unnumber(hole *call) {
	f, end, before := hole.flow, hole.flow.held, hole.number-1
	if f.hole != nil && f.hole.number >= hole.number {
		f.hole = nil
	}
	f.closed, f.held = f.closed || hole == f.first, hole
	for c, next := hole, (*call)(nil); c != end; c = next {
		next, f.closed = c.next, f.closed || c.mayRun()
		l.forgetAttempt(c)
		if c.number, c.doubted = 0, false; c.done == nil {
			l.remove(c)
		}
	}
	if !f.closed {
		f.number = before
	}
}

// bypass gives a closed flow's held calls to a new one, if all that they wait for have had their turns, and so can't be overtaken.
// It adds to l.busy.
func (l *link) bypass(f *flow) {
	if !f.closed || f.hole != nil || f.held == nil || f.held == f.first || f.held.prev.number > f.begun {
		return
	}
	key, c := f.flowKey, f.held
	l.detach(f)
	next := newFlow(key, f.era)
	l.flows[key], l.busy, next.listed = next, append(l.busy, next), true
	f.last, f.held, c.prev.next = c.prev, nil, nil
	for c != nil { // none is overdue, since a held call is dropped when its caller stops waiting
		after := c.next
		if c.next = nil; f.timely == c {
			f.timely = nil
		}
		next.push(c)
		c = after
	}
	f.retries = slices.DeleteFunc(f.retries, func(c *call) bool { return c.flow != f })
	l.advance(next)
}
