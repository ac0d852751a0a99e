package host

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// withTimers gives a the handlers of a call and of its timers, whose methods are their names, and notes the timers that run.
func (g *bench) withTimers(call func(sandbox.Host, *sandbox.Message) error, timer func(h sandbox.Host, m *sandbox.Message) error) {
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindCall {
			return call(h, m)
		}
		if g.ran = append(g.ran, string(m.Method)); timer == nil {
			return nil
		}
		return timer(h, m)
	}
}

func setTimer(h sandbox.Host, name string, at int64) error {
	return h.SetTimer([]byte(name), at, []byte(name), nil)
}

// L820.
func TestTimersForPastTimesRunInTheirOrderAndInALaterEntry(t *testing.T) {
	g := newBench(t)
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		return errors.Join(setTimer(h, "a", m.Now+1), setTimer(h, "b", m.Now), setTimer(h, "c", m.Now-1), setTimer(h, "d", 0), setTimer(h, "e", -1))
	}, nil)
	g.client(1, g.now, "set")
	g.restart()
	g.wait(0)
	g.expect(g.ran, "[]")
	g.wait(time.Millisecond)
	g.expect(g.ran, "[e d c b a]")
}

// L820.
func TestAScheduleThatIsBehindIsNotPassedByALaterTimer(t *testing.T) {
	g := newBench(t)
	began, ticks := int64(g.now), int64(1)
	g.withTimers(func(h sandbox.Host, _ *sandbox.Message) error {
		return errors.Join(setTimer(h, "tick", began+1e9), setTimer(h, "close", began+5e9))
	}, func(h sandbox.Host, _ *sandbox.Message) error {
		if ticks++; ticks > 4 {
			return nil
		}
		return setTimer(h, "tick", began+ticks*1e9)
	})
	g.client(1, g.now, "begin")
	g.wait(time.Minute)
	for range 10 {
		g.restart()
		g.wait(time.Millisecond)
	}
	g.expect(g.ran, "[tick tick tick tick close]")
}

func TestATimerThatKeepsSettingItselfForOneTimeHoldsUpNothing(t *testing.T) {
	g := newBench(t)
	g.farIsUp = true
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		_, err := h.Defer()
		return errors.Join(err, setTimer(h, "poll", 0), setTimer(h, "other", m.Now+1))
	}, func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "poll" {
			return setTimer(h, "poll", 0)
		}
		return nil
	})
	g.client(1, g.now, "begin")
	g.wait(time.Millisecond)
	g.wait(time.Millisecond)
	g.expect(g.ran, "[poll other poll]")
}

// S931. Each entry has a timer's step, and then a call's.
func TestTimersThatCallsKeepSettingForTheTime0HoldUpNothing(t *testing.T) {
	g := newBench(t)
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		switch string(m.Method) {
		case "begin":
			return errors.Join(setTimer(h, "other", m.Now+1), setTimer(h, "flush", 0))
		case "both":
			return errors.Join(setTimer(h, "a", 2), setTimer(h, "flush", 1))
		}
		return setTimer(h, "flush", 0)
	}, nil)
	g.client(1, g.now, "begin")
	g.now = g.now.Add(time.Millisecond)
	g.stream(2, call(a, 1, 0, "one"), call(a, 2, 1, "both"), call(a, 3, 2, "both"))
	g.expect(slices.Contains(g.ran, "other"), "true")
	g.ran = nil
	g.wait(time.Millisecond)
	g.expect(g.ran, "[flush a]")
}

// L1010.
func TestPastTimersOfOneEntrysHandlersRunInTheirOrder(t *testing.T) {
	g := newBench(t)
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		switch string(m.Method) {
		case "begin":
			return errors.Join(setTimer(h, "due1", m.Now+1), setTimer(h, "due2", m.Now+1), setTimer(h, "due3", m.Now+1))
		case "one":
			return setTimer(h, "z", m.Now-900)
		case "two":
			return errors.Join(setTimer(h, "y", m.Now-600), setTimer(h, "x", m.Now-300))
		}
		return setTimer(h, "w", m.Now-100)
	}, nil)
	g.client(1, g.now, "begin")
	g.now = g.now.Add(time.Millisecond)
	g.stream(2, call(a, 1, 0, "one"), call(a, 2, 1, "two"), call(a, 3, 2, "last"))
	g.restart()
	g.wait(time.Millisecond)
	g.expect(slices.DeleteFunc(g.ran, func(name string) bool { return len(name) > 1 }), "[z y x w]")
}

// L1031.
func TestAQueuedTimerIsNotPassedBesideAScheduleThatIsBehind(t *testing.T) {
	for _, before := range []int{0, 1} { // calls and timers take turns
		g := newBench(t)
		g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
			switch string(m.Method) {
			case "begin":
				return setTimer(h, "batch", m.Now)
			case "one":
				return setTimer(h, "z", m.Now-900)
			}
			return setTimer(h, "y", m.Now-600)
		}, func(h sandbox.Host, m *sandbox.Message) error {
			if string(m.Method) == "batch" {
				return setTimer(h, "batch", m.Now)
			}
			return nil
		})
		for n := range before + 1 {
			g.client(uint64(n+1), g.now, "begin")
		}
		g.now = g.now.Add(time.Millisecond)
		g.stream(2, call(a, 1, 0, "one"), call(a, 2, 1, "two"))
		g.restart()
		g.wait(time.Millisecond)
		g.expect(slices.DeleteFunc(g.ran, func(name string) bool { return len(name) > 1 }), "[z y]")
	}
}

// L1421.
func TestAScheduleWhoseFirstStepWasQueuedKeepsItsPlace(t *testing.T) {
	g, step, steps := newBench(t), int64(0), 0
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "begin" {
			return setTimer(h, "batch", m.Now)
		}
		step = m.Now - 900
		return errors.Join(setTimer(h, "s", step), setTimer(h, "e", m.Now-200))
	}, func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "batch" {
			return setTimer(h, "batch", m.Now)
		} else if string(m.Method) == "s" && steps < 2 {
			step, steps = step+100, steps+1
			return setTimer(h, "s", step)
		}
		return nil
	})
	g.client(1, g.now, "begin")
	g.client(2, g.now, "begin")
	g.now = g.now.Add(time.Millisecond)
	g.stream(2, call(a, 1, 0, "both"))
	for range 5 {
		g.restart()
		g.wait(time.Millisecond)
	}
	g.expect(slices.DeleteFunc(g.ran, func(name string) bool { return len(name) > 1 }), "[s s s e]")
}

// The time before a timer was set is no wait of the reply that it serves.
func TestTimersForPastTimesKeepNoForgottenReplyOpen(t *testing.T) {
	g, next := newBench(t), int64(1)
	g.farIsUp = true
	again := func(h sandbox.Host, _ *sandbox.Message) error {
		if next++; next%10 != 0 { // each of the others waits for an entry, which is a wait
			return setTimer(h, "again", next)
		}
		return setTimer(h, "again", int64(g.now.Add(time.Second)))
	}
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) error {
		_, err := h.Defer()
		return errors.Join(err, again(h, m))
	}, again)
	g.client(1, g.now, "begin")
	for end := g.now.Add(grid.SessionTTL + time.Minute); g.now < end; {
		g.wait(20 * time.Millisecond)
	}
	g.expect(g.told(), "1 no reply")
}

// P805.
func TestOnlyTheTimersThatAHandlerLeavesCountTowardTheLimit(t *testing.T) {
	most := defaults.Host.MaxTimers.Get()
	g := newBench(t)
	var from, to, cancel int
	g.withTimers(func(h sandbox.Host, m *sandbox.Message) (err error) {
		for i := range cancel {
			err = errors.Join(err, h.CancelTimer([]byte(strconv.Itoa(i))))
		}
		for i := from; i < to && err == nil; i++ {
			err = setTimer(h, strconv.Itoa(i), m.Now+1e12)
		}
		return err
	}, nil)
	for i, c := range []struct {
		cancel, from, to int
		told             string
		left             int
	}{
		{0, 0, 600, "replied", 600},
		{0, 0, 700, "replied", 700},
		{600, 1000, 1001, "replied", 101},
		{0, 2000, 2000 + most - 101, "replied", most},
		{0, 0, 1, "rejected " + errTimers.Error(), most},
		{600, 0, 1, "rejected " + errTimers.Error(), most}, // those are gone already
		{601, 600, 601, "replied", most},
		{601, 599, 601, "rejected " + errTimers.Error(), most},
	} {
		cancel, from, to = c.cancel, c.from, c.to
		g.expect(g.client(uint64(i+1), g.now, "change"), fmt.Sprint(i+1, " ", c.told))
		g.expect(g.host.rows[a].service.timers.Len(), fmt.Sprint(c.left))
		g.wait(time.Second)
	}
}

// P1802.
func TestAScheduleCatchesUpInFewEntries(t *testing.T) {
	const ticks = 3000
	g := newBench(t)
	began := int64(g.now)
	g.withTimers(func(h sandbox.Host, _ *sandbox.Message) error {
		return errors.Join(setTimer(h, "tick", began+1e6), setTimer(h, "close", began+ticks*1e6+1))
	}, func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) == "close" {
			return h.CancelTimer([]byte("tick"))
		}
		return setTimer(h, "tick", began+int64(len(g.ran)+1)*1e6)
	})
	g.client(1, g.now, "begin")
	g.wait(time.Minute)
	for range ticks / 30 {
		g.restart()
		g.wait(time.Millisecond)
	}
	g.expect(slices.Index(g.ran, "close"), fmt.Sprint(ticks))
}
