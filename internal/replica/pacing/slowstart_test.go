package pacing

import (
	"testing"
	"time"
)

func TestASlowStartFollowsItsReceiver(t *testing.T) {
	const share, period = 1000, 200 * time.Millisecond
	// windowAfter returns the window after ten whole ones have each been acknowledged in this time.
	windowAfter := func(ackTime time.Duration) (window int) {
		var s SlowStart
		s.Begin(0, share, period)
		for round := range time.Duration(11) {
			for s.Acked(round*ackTime, window); s.Allows(window); {
				window++
			}
		}
		if s.End(); !s.Allows(1 << 30) {
			t.Error("it has not ended")
		}
		return window
	}
	if quick, slow := windowAfter(period/10), windowAfter(5*period); quick < 100*share || slow > 2*share {
		t.Errorf("the window is %d toward a quick receiver, and %d toward a slow one", quick, slow)
	}
}
