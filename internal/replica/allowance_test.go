package replica

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/host"
)

func TestAnEntrysBudgetFollowsTheHandlersSpeedAndTheRestOfTheEntry(t *testing.T) {
	const ms = time.Millisecond
	l := limits.Default()
	for _, c := range []struct {
		name                       string
		work, took, rest, interval time.Duration
		least, most                time.Duration
	}{
		{"one core", 3 * ms, 3 * ms, 0, 0, 3 * ms, 3 * ms},
		{"four cores", 12 * ms, 3 * ms, 0, 0, 10 * ms, 12 * ms},
		{"moves keep the lane busy", 3 * ms, 3 * ms, 10 * ms, 0, 19 * ms, 21 * ms},
		{"slow commits", 3 * ms, 3 * ms, 0, 8 * ms, 8 * ms, 8 * ms},
		{"long entries don't make themselves longer", 40 * ms, 40 * ms, 0, 0, 3 * ms, 3 * ms},
		{"handlers that take no time", 3 * ms, 0, time.Second, 0, l.Replica.MaxWork.Get(), l.Replica.MaxWork.Get()},
	} {
		var b allowance
		var times laneTimes
		for range 100 {
			times.busy += c.took + c.rest
			times.turns.Work += c.work
			times.turns.Took += c.took
			b.observe(times)
		}
		if got := b.work(c.interval, l); got < c.least || got > c.most {
			t.Errorf("%s: an allowance of %v, want %v to %v", c.name, got, c.least, c.most)
		}
	}
}

func TestLongCallsAreNoReasonForLongEntries(t *testing.T) {
	for steps, want := range map[int64]float64{100_000: 0.8, 16_000: 0.8, 1600: 0.08} {
		var b allowance
		b.observe(laneTimes{busy: 800 * time.Millisecond, turns: host.Turns{Work: 800 * time.Millisecond, Steps: steps}})
		if got := b.busyShare(time.Second); got < want*0.99 || got > want*1.01 {
			t.Errorf("with %d steps the share is %.2f, want %.2f", steps, got, want)
		}
	}
}
