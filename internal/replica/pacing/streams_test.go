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

func TestRoundsAreAPauseApartOnAverage(t *testing.T) {
	r, now := NewRounds(10*µs), time.Second
	for range 101 {
		now += r.Wait(now)
		r.Begin(now, 50)
	}
	if took := now - time.Second; took != 398*ms {
		t.Errorf("100 pauses of 4 ms have taken %v", took)
	}
	if usual, later := r.UsualPause(now), r.UsualPause(now+time.Second); (usual-4*ms).Abs() > 10*µs || later != 0 {
		t.Errorf("the usual pause is %v, and %v after a silence", usual, later)
	}
}

func TestEntriesThatAreAPauseApartNeverWaitForARound(t *testing.T) {
	r := NewRounds(10 * µs)
	for i := range time.Duration(100) {
		now := time.Second + i*4*ms + i%3*ms // some take longer to commit
		if r.Wait(now) != 0 {
			t.Fatalf("entry %d waits %v", i, r.Wait(now))
		}
		r.Begin(now, 50)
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
