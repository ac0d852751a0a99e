package pacing

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

const ms = time.Millisecond

// after returns a Pacer that has seen a crowd of inputs, and commits that took these times in turn.
func after(roundTrip time.Duration, busyShare float64, commits ...time.Duration) (p Pacer, now time.Duration) {
	p = New(&limits.Default().Replica)
	for index := range uint64(500) {
		p.Observe(roundTrip, busyShare, 0)
		p.Proposed(now, 0, index+1)
		now += commits[int(index)%len(commits)]
		p.Committed(now, index+1)
		p.Crowded(now)
	}
	return p, now
}

func TestTheGapFollowsCostAndNotDistance(t *testing.T) {
	l := &limits.Default().Replica
	for name, c := range map[string]struct {
		roundTrip time.Duration
		busyShare float64
		commits   []time.Duration
		gap       time.Duration
	}{
		"near":         {0, 0, []time.Duration{2 * ms}, 2 * ms},
		"far":          {20 * ms, 0, []time.Duration{22 * ms}, 2 * ms},
		"crowded":      {0, 0, []time.Duration{22 * ms}, 22 * ms},
		"with hiccups": {0, 0, []time.Duration{2 * ms, 2 * ms, 2 * ms, time.Second}, 2 * ms},
		"hanging":      {0, 0, []time.Duration{time.Second}, l.MaxGap.Get()},
		"busy":         {0, 1, []time.Duration{ms}, l.BusyGap.Get()},
	} {
		p, now := after(c.roundTrip, c.busyShare, c.commits...)
		if gap := p.Gap(now, false, true); (gap - c.gap).Abs() > c.gap/8 {
			t.Errorf("%s: the gap is %v, not %v", name, gap, c.gap)
		}
		if p.Gap(now, true, false) != 0 || p.Gap(now+time.Second, false, false) != 0 {
			t.Errorf("%s: an urgent input or a lone caller waits, though no entry is on its way", name)
		}
	}
}

func TestIdleTimeCutsTheGapButNotBelowAFlushNorTheHandlersSpan(t *testing.T) {
	p, now := after(0, 0, 9*ms)
	span := p.Span(0, time.Microsecond)
	for _, c := range []struct {
		idle       float64
		ticks      int
		flush, gap time.Duration
	}{
		{0.9, 40, ms, 3 * ms}, {0.9, 1, 5 * ms, 5 * ms}, {0.9, 1, time.Second, 9 * ms}, {0.3, 1, ms, 6 * ms}, {0.2, 1, ms, 9 * ms}, {0.9, 1, ms, 15 * ms / 2},
	} {
		for range c.ticks {
			p.Spare(c.idle, c.flush)
		}
		if gap := p.Gap(now, false, true); (gap-c.gap).Abs() > ms/10 || p.Span(0, time.Microsecond) != span {
			t.Errorf("%+v: the gap is %v, and the span %v", c, gap, p.Span(0, time.Microsecond))
		}
	}
}

func TestEntriesComeNoMoreOftenThanRoundsOfFrames(t *testing.T) {
	p, now := after(0, 0, ms)
	if p.Observe(0, 0, 8*ms); p.Gap(now, false, true) != 9*ms || p.Gap(now, true, false) != 0 {
		t.Fatal(p.Gap(now, false, true), p.Gap(now, true, false))
	}
}

func TestEntriesOnTheWireAreNotOverdue(t *testing.T) {
	near, _ := after(0, 0, ms)
	far, _ := after(80*ms, 0, 81*ms)
	most := far.limits.MaxTravelling.Get()
	if near.Overdue(5) != 5 || far.Overdue(most) != 0 || far.Overdue(most+5) != 5 {
		t.Fatal(near.Overdue(5), far.Overdue(most), far.Overdue(most+5))
	}
}

func TestALateEntryLetsTheNextBeEarlyOnce(t *testing.T) {
	const gap = 16 * ms
	p, _ := after(0, 0, ms)
	for _, c := range []struct{ late, next time.Duration }{{0, gap}, {2 * ms, gap - 2*ms}, {time.Second, gap / earliest}, {0, gap}} {
		now := p.Due(gap) + c.late
		if p.Proposed(now, gap, 1); p.Due(gap)-now != c.next {
			t.Errorf("after an entry that is %v late the next waits %v, not %v", c.late, p.Due(gap)-now, c.next)
		}
	}
}

func TestOnlyABacklogOfShortStepsGetsLongEntries(t *testing.T) {
	p, _ := after(0, 1, ms)
	if short, long := p.Span(0, 7*time.Microsecond), p.Span(0, 80*time.Microsecond); short < 35*ms || long > 8*ms {
		t.Errorf("short steps may take %v of an entry, and long ones %v", short, long)
	}
}
