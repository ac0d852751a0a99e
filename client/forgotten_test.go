package client

import (
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// S967. The gateway was cut off from the group for ten minutes, and the client stayed connected.
func TestACallInDoubtDoesNotBlockASessionThatItsServiceHasForgotten(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	a, l := d.next("a 0/1/0"), d.session.client.links[0]
	l.lock()
	l.backAt = -grid.SessionTTL
	for _, f := range l.flows {
		f.ranAt, f.first.stampedAt = -grid.SessionTTL, -grid.SessionTTL
	}
	l.unlock()
	d.call("b")
	d.next("b 0/2/0").answer(outcome.Timeout)
	b := d.next("b 0/2/0")
	a.answer(outcome.Replied)
	b.answer(outcome.UnknownSession) // which may have been said before a ran
	b = d.next("b 0/2/1")
	d.call("c")
	d.next("c 0/3/1").answer(outcome.Timeout)
	c := d.next("c 0/3/1")
	b.answer(outcome.UnknownSession)
	c.answer(outcome.UnknownSession)
	d.next("c 0/3/2").answer(outcome.UnknownSession)
	d.next("c 1/1/0")
}

// S2900. A revived service has none of the session's calls, or only those from before its move to the lost group.
func TestACallInDoubtDoesNotBlockASessionWhoseCallsARevivalHasLost(t *testing.T) {
	for _, code := range []outcome.Code{outcome.UnknownSession, outcome.Gap} {
		d := newDesk(t, Config{})
		d.call("a", "b")
		a, b := d.next("a 0/1/0"), d.next("b 0/2/0")
		a.answer(outcome.Replied)
		b.answer(outcome.Replied)
		d.ended("a", "b")
		d.call("c")
		d.next("c 0/3/2").conn.Close()
		c := d.next("c 0/3/2")
		c.answer(code)
		d.ended("c outcome unknown expired")
		d.call("d")
		d.next("d 1/1/0")
	}
}
