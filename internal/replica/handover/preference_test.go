package handover

import (
	"slices"
	"testing"
	"time"
)

func TestAPreferredReplicaThatKeepsLosingTheLeadAsksLessAndLess(t *testing.T) {
	var p Preference
	var now time.Duration
	var rests []int
	for _, tenure := range []time.Duration{1, 1, 1, 1, 1, 1, 1, 100, 1} {
		began := now
		for !p.Step(now, false, true, time.Second) {
			now += time.Second
		}
		rests = append(rests, int((now-began)/time.Second))
		p.Step(now, true, true, time.Second)
		now += tenure * time.Second
	}
	if want := []int{1, 2, 4, 8, 16, 32, 64, 64, 2}; !slices.Equal(rests, want) {
		t.Errorf("it rested for %v, want %v", rests, want)
	}
	if p = (Preference{}); p.Step(time.Hour, false, false, time.Second) || p.Step(time.Hour+1, false, true, time.Second) {
		t.Error("it asks before it has been well for a while")
	}
}
