package replica

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

func TestMovesSlowDownOnlyForDelaysThatTheyMayHaveCaused(t *testing.T) {
	l := &limits.Default().Transfer
	var s slowdown
	var now time.Duration
	most := uint32(100 * (l.MaxSlowdown.Get() - 1))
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
			now += l.RateInterval.Get()
			s.step(l, now, c.strain, c.moving)
		}
		if s.percent != c.want || c.want != 0 && !s.due {
			t.Errorf("step %d: the slowdown is %+v, want %d", i, s, c.want)
		}
	}
}
