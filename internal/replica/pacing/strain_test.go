package pacing

import (
	"testing"
	"time"
)

func TestAStrainNeedsMissingReplicasAndMostOfASecond(t *testing.T) {
	var s Strain
	ticks := func(n int, missing, held bool) {
		for range n {
			s.Tick(missing, held, 1000)
		}
	}
	for _, step := range []struct {
		ticks             int
		missing, held     bool
		sparing, strained bool
	}{
		{100, false, true, false, false},
		{100, true, false, false, false},
		{strainedHeld - 1, true, true, true, false},
		{1, true, true, true, true},
		{strainTicks - 1, true, false, true, true},
		{1, true, false, true, false},
		{leastSpared, true, false, false, false},
		{sparingHeld, true, true, true, false},
		{2 * leastSpared, true, false, true, false},
		{1, false, false, false, false},
	} {
		if ticks(step.ticks, step.missing, step.held); s.Sparing() != step.sparing || s.Strained() != step.strained {
			t.Fatalf("after %+v: sparing %v, strained %v", step, s.Sparing(), s.Strained())
		}
	}
	if wait := s.Wait(30_000, 50*time.Millisecond).Round(time.Millisecond); wait != 1500*time.Millisecond {
		t.Errorf("30 ticks' worth of bytes wait for %v", wait)
	}
}
