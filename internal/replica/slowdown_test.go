package replica

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

func TestMovesSlowDownOnlyForDelaysThatTheyMayHaveCaused(t *testing.T) {
	l := limits.Default()
	var s slowdown
	var now time.Duration
	most := uint32(100 * (l.Transfer.SlowestMoves.Get() - 1))
	for i, c := range []struct {
		strain control.Strain
		moving bool
		want   uint32
	}{
		{control.Strain_DELAYED, false, 0},
		{control.Strain_DELAYED, true, most},
		{control.Strain_CALM, true, 0},
		{control.Strain_OVERLOADED, true, most},
		{control.Strain_OVERLOADED, false, 0},
		{control.Strain_OVERLOADED, true, 0}, // it was so before
		{control.Strain_CALM, true, 0},
		{control.Strain_OVERLOADED, true, most},
	} {
		for range 30 {
			now += l.Transfer.RateInterval.Get()
			s.step(l, now, c.strain, c.moving)
		}
		if s.percent != c.want || s.due != c.moving {
			t.Errorf("step %d: the slowdown is %+v, want %d", i, s, c.want)
		}
	}
}

func TestMovesStartSlowlyAndAPauseBetweenTwoChangesNothing(t *testing.T) {
	l := limits.Default()
	var s slowdown
	var now time.Duration
	step := func(strain control.Strain, moving bool) uint32 {
		now += l.Transfer.RateInterval.Get()
		s.step(l, now, strain, moving)
		return s.percent
	}
	first, second := step(control.Strain_CALM, true), step(control.Strain_CALM, true)
	if paused := step(control.Strain_OVERLOADED, false); first != 700 || second >= first || paused != second || step(control.Strain_OVERLOADED, true) <= second {
		t.Errorf("the slowdown went from %d to %d, %d and %d", first, second, paused, s.percent)
	}
}
