package process

import (
	"testing"
	"time"
)

func TestAStopwatchCountsWorkAndNotWaiting(t *testing.T) {
	const period = 20 * time.Millisecond
	var s Stopwatch
	s.Start()
	defer s.Stop()
	began := ThreadTime()
	time.Sleep(period)
	if lap, worked := s.Lap(0), ThreadTime()-began; lap > worked+period/2 {
		t.Errorf("a lap of %v, in which the thread worked for %v", lap, worked)
	}
	for began = ThreadTime(); ThreadTime()-began < period; {
	}
	if lap := s.Lap(0); lap < period/2 {
		t.Errorf("a lap of %v, in which the thread worked for %v", lap, period)
	}
}
