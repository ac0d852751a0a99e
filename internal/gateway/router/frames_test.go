package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestAFrameOfCallsWaitsForAnAnswerToTheLastOrForAPause(t *testing.T) {
	s := newScript(t, func(c *Config) { c.Gateways = 3 })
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
