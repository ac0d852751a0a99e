package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
)

// beBusy runs so many calls that each take a millisecond, which is two thousandths of the time over which load is averaged.
func (g *bench) beBusy(calls uint64) {
	for n := range calls {
		g.client(n+1, g.now, "slow")
	}
}

func (g *bench) beginGivingWay(id grid.ServiceID) {
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: uint64(id), Service: uint32(id), Destination: 1, GivesWay: true}}}).Encode())
}

// Starting a, with its 44 KiB, is 10 ms' worth of a busy group's rate.
func TestALargeOrdersServicesGoThroughTheLogsOfBusyGroupsOneAtATime(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name                                 string
		calls                                uint64
		destinationLoad                      uint32
		small, urgent, overloaded, copied    bool
		longestPause, leastWait, longestWait time.Duration
	}{
		{name: "both are idle"},
		{name: "the source is busy", calls: 100, leastWait: 10 * ms, longestWait: 12 * ms}, // its calls have left records
		{name: "the destination is busy", destinationLoad: 900, leastWait: 10 * ms, longestWait: 11 * ms},
		{name: "it is half as busy", destinationLoad: 75, leastWait: 2 * ms, longestWait: 3 * ms},
		{name: "the wait has a bound", destinationLoad: 900, longestPause: 3 * ms, leastWait: 3 * ms, longestWait: 3 * ms},
		{name: "the order is small", calls: 100, small: true},
		{name: "the move has become urgent", calls: 100, urgent: true},
		{name: "the source is overloaded", calls: 100, overloaded: true},
		{name: "it is a copy", calls: 100, copied: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := newBench(t)
			if c.longestPause != 0 {
				lower(t, &defaults.Move.LongestPause, c.longestPause)
			}
			g.beBusy(c.calls)
			g.observations = &control.Observations{Overloaded: c.overloaded}
			pairsOf{g.host.rows[a].service}.Insert([]byte("Dm"), make([]byte, 44<<10))
			pairsOf{g.host.rows[b].service}.Insert([]byte("Dm"), make([]byte, 100<<10))
			var words [][]byte
			for _, id := range []grid.ServiceID{a, b} {
				begin := &control.Begin{Move: uint64(id), Service: uint32(id), Destination: 1, GivesWay: !c.small, Throttled: c.copied}
				g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: begin}}).Encode())
				near := &control.Ready{Move: uint64(id), LoadPermille: c.destinationLoad}
				words = append(words, (&control.Message{Kind: &control.Message_Ready{Ready: near}}).Encode())
			}
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Pace{Pace: &control.Pace{Move: uint64(b), Urgent: c.urgent}}}).Encode())
			g.restart()
			g.stream(1, words...)
			g.expect(g.departure(1).State != movestate.Near, "true")
			var waited time.Duration
			for ; g.departure(2).State == movestate.Near && waited < time.Second; waited += ms {
				g.restart()
				g.wait(ms)
			}
			if waited < c.leastWait || waited > c.longestWait {
				t.Errorf("the second waited for %v, want %v to %v", waited, c.leastWait, c.longestWait)
			}
		})
	}
}

func TestALargeOrderStartsNoServiceInAnEntryThatLeavesCallsWaiting(t *testing.T) {
	g := newBench(t)
	g.beginGivingWay(b)
	g.flood(a)
	g.ready(b, control.Ready_NEAR)
	g.wait(100 * time.Millisecond)
	g.expect(g.departure(2).State == movestate.Near, "true")
	for range 500 {
		g.apply(nil)
	}
	g.expect(g.departure(2).State == movestate.Near, "false")
}

func TestALargeOrderCopiesAServiceThatWouldHoldUpABusyGroupsCalls(t *testing.T) {
	for calls, copies := range map[uint64]string{10: "0", 100: "1"} {
		g := newBench(t)
		g.beBusy(calls)
		pairsOf{g.host.rows[b].service}.Insert([]byte("Dm"), make([]byte, 200<<10))
		g.beginGivingWay(b)
		g.ready(b, control.Ready_NEAR)
		g.expect(len(g.host.departures.Offered()), copies)
	}
}

func TestAGroupWhoseMovesAwaitAPauseAsksForAnEntryAtItsEnd(t *testing.T) {
	g := newBench(t)
	for _, id := range []grid.ServiceID{a, b} {
		g.beginGivingWay(id)
		g.stream(1, (&control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: uint64(id), LoadPermille: 900}}}).Encode())
	}
	entry, err := machine.OpenEntry(machine.Entry(g.now, nil, nil))
	if err != nil {
		t.Fatal(err)
	}
	out, err := g.machine.Apply(entry)
	g.expect([]any{err, out.Wake.Sub(g.now).Round(time.Millisecond)}, "[<nil> 3ms]")
}

func TestADestinationSaysHowBusyItsCallsHaveLatelyKeptIt(t *testing.T) {
	g := newBench(t)
	told := func(move uint64) uint32 {
		g.expectInLog(move, grid.ServiceID(20+move), nil)
		return g.toGroups[len(g.toGroups)-1].GetReady().GetLoadPermille() / 10
	}
	g.beBusy(100)
	g.restart()
	g.expect(told(1), "20")
	g.wait(250 * time.Millisecond)
	g.expect(told(2), "10")
	g.wait(time.Hour)
	g.expect(told(3), "0")
}
