package replica

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

func TestAReplicaGivesWayOnlyWhileItIsNotNeededAndGetsOn(t *testing.T) {
	const tick, entriesPerTick, ticksBehind = 50 * time.Millisecond, 10, 200
	for _, c := range []struct {
		name         string
		commits, ran uint64 // entries in each tick
		least, most  time.Duration
	}{
		{"until it is near", entriesPerTick, 15, 17 * time.Second, 18 * time.Second},
		{"not for long if it gets no CPU", entriesPerTick, 0, 4 * time.Second, 5 * time.Second},
		{"not for ever if it only keeps pace", entriesPerTick, entriesPerTick, 39 * time.Second, 41 * time.Second},
		{"not if the group has stopped", 0, entriesPerTick, 0, time.Second / 2},
	} {
		var catchUp catchUp
		l, now, index, commit := limits.Default(), tick, uint64(1), uint64(ticksBehind*entriesPerTick)
		catchUp.noteCommit(0, index)
		for ; now < time.Minute; now, index, commit = now+tick, index+c.ran, commit+c.commits {
			if catchUp.noteCommit(now, commit); !catchUp.givesWay(l, now, index, grid.Time(index)*grid.Time(tick/entriesPerTick)) {
				break
			}
		}
		if now < c.least || now > c.most {
			t.Errorf("%s: it gave way for %v", c.name, now)
		}
	}
}
