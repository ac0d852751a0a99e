package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

// farHasBeenOn gives far one epoch on each of some groups, and returns its inquiry from the last of them about call 1.
func (g *bench) farHasBeenOn(groups ...uint32) []byte {
	row := &control.Row{Service: uint32(far), Address: "far", Owners: groups}
	for _, row.Owner = range groups {
		row.Epoch++
	}
	g.rows(row)
	return (&grid.Message{Kind: grid.KindInquiry, To: a, Epoch: 1, From: far, Number: 1, CallersEpoch: grid.Epoch(row.Epoch), Body: []byte{1}}).Append(nil)
}

func (g *bench) retireDead(group uint32) {
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: group, Dead: true}}}).Encode())
}

// S1504. No flush ever ends.
func TestCallsBehindOneThatOnlyARetiredGroupCouldHoldWaitForNoOther(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		inquiry := g.farHasBeenOn(2, 1)
		g.retireDead(2)
		if g.stream(1, inquiry, call(a, 2, 1, "set")); restarts {
			g.restart()
		}
		g.drain(nil)
		g.expect(g.outcomes(), "[1:rejected 2:replied]")
		g.expect(g.custody(), "0")
	})
}

func TestACalleeThatHearsOfTheRetirementAfterTheInquiryAsksForAnother(t *testing.T) {
	g := newBench(t)
	inquiry := g.farHasBeenOn(2, 1)
	g.stream(1, inquiry) // the callee has no record of this caller
	g.drain(nil)
	g.expect(g.outcomes(), "[]")
	g.restart()
	g.retireDead(2)
	for _, m := range g.sent {
		if m.Kind == grid.KindInquireAgain && m.To == far && m.From == a {
			g.stream(1, inquiry, call(a, 2, 1, "set"))
		}
	}
	g.drain(nil)
	g.expect(g.outcomes(), "[1:rejected 2:replied]")
	g.flushTwice(false) // for the first inquiry
	g.expect(g.outcomes(), "[]")
	g.expect(g.custody(), "0")
}

// L300.
func TestACallThatALiveFormerGroupHoldsIsNotRejected(t *testing.T) {
	for _, groups := range [][]uint32{{3, 1}, {3, 2, 1}, {2, 3, 1}} {
		g := newBench(t)
		inquiry := g.farHasBeenOn(groups...)
		g.retireDead(2)
		g.stream(1, inquiry, call(a, 2, 1, "set"))
		g.wait(time.Hour)
		g.stream(3, call(a, 1, 0, "set"))
		g.expect(g.outcomes(), "[1:replied 2:replied]")
	}
}

// flushBesideGroup3 brings an inquiry and call 2, and returns what has run after two flushes. Group 3 has never had either end.
func (g *bench) flushBesideGroup3(inquiry []byte, up ...grid.GroupID) []string {
	g.stream(1, inquiry, call(a, 2, 1, "set"))
	for range 2 {
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Flush{Flush: &control.Flush{Groups: []uint32{0, 1, 3}}}}).Encode())
		for _, group := range up {
			g.stream(group, (&control.Message{Kind: &control.Message_Flushed{Flushed: true}}).Encode())
			g.acknowledgeAll(group)
		}
		g.acknowledgeAll(grid.Registry)
		g.drain(nil)
	}
	g.wait(time.Hour)
	return g.ran
}

// Call 1 was lost with group 2. The caller has been on group 1 before.
func expectTheCallBehindALostOne(t *testing.T, up ...grid.GroupID) {
	g := newBench(t)
	inquiry := g.farHasBeenOn(1, 2, 1)
	g.retireDead(2)
	g.expect(g.flushBesideGroup3(inquiry, up...), "[a:2]")
}

// This shows that the next test fails only for want of group 3.
func TestCallsBehindALostOneRunOnceAllGroupsAreFlushed(t *testing.T) {
	expectTheCallBehindALostOne(t, 1, 3)
}

func TestCallsBehindALostOneDoNotWaitForAnUnrelatedGroup(t *testing.T) {
	if knownbug.Open(t, "S1504", `got \[\], want \[a:2\]`) {
		return
	}
	expectTheCallBehindALostOne(t, 1)
}
