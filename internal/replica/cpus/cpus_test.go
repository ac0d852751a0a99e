package cpus

import (
	"math"
	"testing"
	"time"

	"meridian/internal/platform/world"
)

func TestAMeterFollowsAWorkingReplicasMachineAndForgetsAnIdleOnes(t *testing.T) {
	const ms = time.Millisecond
	var m Meter
	now, reads, totals := time.Hour, 0, world.CPUs{Stolen: time.Hour} // what was stolen before doesn't count
	for _, c := range []struct {
		working      bool
		eachTick     world.CPUs
		idle, stolen float64
		reads        int
	}{
		{true, world.CPUs{Used: 50 * ms, Idle: 50 * ms}, 0.5, 0, 25},
		{true, world.CPUs{Used: 45 * ms, Idle: 5 * ms, Stolen: 50 * ms}, 0.05, 0.5, 25},
		{false, world.CPUs{Used: ms, Idle: 98 * ms, Stolen: ms}, 0, 0, 0},
		{true, world.CPUs{}, 0, 0, 25},
	} {
		reads = 0
		for range 100 {
			now, totals = now+50*ms, world.CPUs{Used: totals.Used + c.eachTick.Used, Idle: totals.Idle + c.eachTick.Idle, Stolen: totals.Stolen + c.eachTick.Stolen}
			m.Tick(now, c.working, func() world.CPUs { reads++; return totals })
		}
		if math.Abs(m.Idle-c.idle) > 0.01 || math.Abs(m.Stolen-c.stolen) > 0.01 || reads != c.reads {
			t.Errorf("%+v: got %+v after %d readings", c, m, reads)
		}
	}
}
