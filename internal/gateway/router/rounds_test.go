package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestABusyRouterSendsItsCallsInRounds(t *testing.T) {
	const calls, apart = 50, 100 * time.Microsecond
	s := newScript(t)
	s.limits.FramePause.Set(2 * time.Millisecond)
	if s.call("a", 2); len(s.take(grid.FrameCalls)) != 1 {
		t.Fatal("an idle router has kept a call back")
	}
	for n := range uint64(calls) {
		s.pass(apart)
		s.call("a", 3+n)
	}
	s.pass(s.limits.FramePause.Get())
	frames, sent := s.take(grid.FrameCalls), 0
	for _, f := range frames {
		sent += len(s.decode(f.frame))
	}
	if len(frames) > 4 || sent != calls {
		t.Errorf("%d calls have gone in %d frames", sent, len(frames))
	}
}
