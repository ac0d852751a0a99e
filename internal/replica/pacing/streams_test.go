package pacing

import (
	"testing"
	"time"
)

const µs = time.Microsecond

func TestRoundsAreAPauseApartOnAverage(t *testing.T) {
	r, now := Rounds{}, time.Second
	for range 101 {
		now += r.Wait(now)
		r.Begin(now, 4*ms)
	}
	if took := now - time.Second; took != 397*ms {
		t.Errorf("100 pauses of 4 ms have taken %v", took)
	}
	if usual, later := r.UsualPause(now), r.UsualPause(now+time.Second); (usual-4*ms).Abs() > 10*µs || later != 0 {
		t.Errorf("the usual pause is %v, and %v after a silence", usual, later)
	}
}

func TestEntriesThatAreAPauseApartNeverWaitForARound(t *testing.T) {
	var r Rounds
	for i := range time.Duration(100) {
		now := time.Second + i*4*ms + i%3*ms // some take longer to commit
		if r.Wait(now) != 0 {
			t.Fatalf("entry %d waits %v", i, r.Wait(now))
		}
		r.Begin(now, 4*ms)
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
