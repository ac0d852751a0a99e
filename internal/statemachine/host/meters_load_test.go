package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// loadsAfterOvertime has a take one step of 20 ms. Then b gets twice as many calls as a, whose steps each take the given time.
func loadsAfterOvertime(t *testing.T, step time.Duration) (ofA, ofB float64) {
	g := newBench(t)
	callsTo := func(to grid.ServiceID, count int, step time.Duration) {
		g.host.Time(func() Stopwatch { return steadyWatch(step) })
		g.calls(count, func(i uint64, c *grid.ClientCall) { c.To, c.Session = to, grid.SessionID{i, uint64(count)} })
		g.drain(nil)
	}
	callsTo(a, 1, 20*time.Millisecond)
	if g.logOvertime(); g.host.rows[a].service.factor < 8 {
		t.Fatalf("its charges are multiplied by only %d", g.host.rows[a].service.factor)
	}
	callsTo(a, 50, step)
	callsTo(b, 100, time.Microsecond)
	g.host.Sample(time.Second, 0.5)
	g.host.estimateLoads()
	return g.host.rows[a].service.meter.busy, g.host.rows[b].service.meter.busy
}

// P5200.
func TestOneLongStepDoesNotMakeAQuietServiceTheBusiest(t *testing.T) {
	if quiet, busy := loadsAfterOvertime(t, time.Microsecond); quiet > 0.6*busy {
		t.Errorf("with half the calls, its load is %.3f against %.3f", quiet, busy)
	}
}

func TestAServiceThatStaysSlowerThanItsFuelCountsAsBusy(t *testing.T) {
	if slow, other := loadsAfterOvertime(t, time.Millisecond); slow < 3*other {
		t.Errorf("its load is %.3f against %.3f", slow, other)
	}
}
