package pacing

import (
	"math"
	"testing"
)

func TestOnlyCallsCountTowardTheGapWhileOtherWorkRuns(t *testing.T) {
	var s Shares
	expect := func(what string, got, want float64) {
		t.Helper()
		if math.Abs(got-want) > 0.005 {
			t.Errorf("%s: %.3f, want %.3f", what, got, want)
		}
	}
	expect("a new leader has only what it measures", s.Calls(0.6, 0.1, true), 0.6)
	for range 100 {
		expect("calls alone", s.Calls(0.2, 0.1, false), 0.2)
		expect("their idle time", s.Idle(0.3, 0, false), 0.3)
	}
	for range 100 {
		expect("the same calls, and moves", s.Calls(0.6, 0.1, true), 0.2)
		expect("what they leave", s.Idle(0.05, 0.4, true), 0.3)
	}
	expect("twice the calls", s.Calls(0.6, 0.2, true), 0.4)
	expect("what those leave", s.Idle(0.05, 0.1, true), 0.15)
	expect("calls that have become cheaper", s.Calls(0.6, 0.5, true), 0.6)
}
