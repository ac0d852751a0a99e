package replica

import (
	"testing"
	"time"
)

// A stuckLane counts its tasks, and runs none.
type stuckLane struct{ tasks int }

func (l *stuckLane) Do(func())                   { l.tasks++ }
func (l *stuckLane) After(time.Duration, func()) { l.tasks++ }

func TestWishesForCheckpointsShareOneTask(t *testing.T) {
	lane := new(stuckLane)
	a := &applier{lane: lane}
	for _, index := range []uint64{0, 0, 7, 0, 9} {
		a.askForCheckpoint(index)
	}
	if lane.tasks != 1 {
		t.Fatalf("%d tasks wait", lane.tasks)
	}
}
