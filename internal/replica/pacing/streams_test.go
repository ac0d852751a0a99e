package pacing

import (
	"testing"
	"time"
)

const µs = time.Microsecond

func TestThePauseFollowsWhatAFrameUsuallyCosts(t *testing.T) {
	r := NewRounds(5 * µs)
	for _, c := range []struct{ usual, want time.Duration }{{40 * µs, 40 * µs}, {10 * µs, 10 * µs}, {time.Second, maxFrameCost}, {0, 5 * µs}} {
		for range 200 {
			r.Observe(100, time.Second) // it was interrupted
			for range 3 {
				r.Observe(100, c.usual)
				r.Observe(1<<20, time.Millisecond)
			}
		}
		if got, want := r.Pause(47), 47*pausePerCost*c.want; (got - want).Abs() > want/10 {
			t.Errorf("frames of %v give a pause of %v, not %v", c.usual, got, want)
		}
	}
}

func TestARoundWaitsForThePauseOfTheLast(t *testing.T) {
	r := NewRounds(10 * µs)
	r.Begin(time.Second, 50)
	if soon, late := r.Wait(time.Second+time.Millisecond), r.Wait(2*time.Second); soon != 3*time.Millisecond || late != 0 {
		t.Errorf("the waits are %v and %v", soon, late)
	}
}

func TestWindowsAndTimeoutsGrowWithDistanceWithinBounds(t *testing.T) {
	for roundTrip, want := range map[time.Duration]int{0: 100, nearAckTime: 200, time.Hour: 100 * maxWindows} {
		if got := Window(100, roundTrip); got != want {
			t.Errorf("the window at %v is %d, not %d", roundTrip, got, want)
		}
	}
	if got := AckTime(time.Second, time.Hour); got != time.Second+maxRoundTrip {
		t.Errorf("an acknowledgement may take %v", got)
	}
}
