package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestAFrameOfCallsWaitsForAnAnswerToTheLastOrForAPause(t *testing.T) {
	s := newScript(t, func(c *Config) { c.Gateways = FixedGateways(3) })
	s.limits.FramePause.Set(2 * time.Millisecond)
	expect := func(when string, calls int) {
		t.Helper()
		if frames := s.take(grid.FrameCalls); len(frames) != min(calls, 1) || calls > 0 && len(s.decode(frames[0].frame)) != calls {
			t.Fatalf("%s, %d frames were sent for %d calls", when, len(frames), calls)
		}
	}
	s.call("a", 2)
	expect("when idle", 1)
	s.call("a", 3)
	s.call("a", 4)
	expect("with no answer", 0)
	s.answer(0, grid.Replied, grid.Route{Owner: 0, Epoch: 1}, 2)
	expect("at an answer", 2)
	s.call("a", 5)
	s.pass(5 * time.Millisecond)
	expect("within the pause", 0)
	s.pass(time.Millisecond)
	expect("after it", 1)
}

func TestFramesDoNotWaitWhileEntriesAreFrequentAndSmall(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name         string
		gap, silence time.Duration
		answers      int
		frames       int
	}{
		{"a brisk group", ms, 0, 2, 2},
		{"one with long gaps", 5 * ms, 0, 2, 1},
		{"one with large entries", ms, 0, 3, 1},
		{"a brisk one that has fallen silent", ms, 20 * ms, 2, 1},
	} {
		s, number := newScript(t, func(c *Config) { c.Gateways = FixedGateways(3) }), uint64(1)
		call := func() uint64 {
			number++
			s.call("a", number)
			return number
		}
		for range 30 {
			var numbers []uint64
			for range c.answers {
				numbers = append(numbers, call())
			}
			s.pass(c.gap)
			s.answer(0, grid.Replied, grid.Route{Owner: 0, Epoch: 1}, numbers...)
		}
		s.limits.FramePause.Set(2 * ms)
		s.pass(c.silence)
		s.take(grid.FrameCalls)
		call()
		call()
		if frames := len(s.take(grid.FrameCalls)); frames != c.frames {
			t.Errorf("%s got %d frames at once for two calls, not %d", c.name, frames, c.frames)
		}
	}
}
