package catchup

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

// Each second has an entry and a checkpoint of that number. A peer is away from second 100.
func TestHowMuchHistoryIsKept(t *testing.T) {
	for name, c := range map[string]struct {
		backAt, freedAt, at uint64
		small               bool
		upTo                uint64
	}{
		"while all are there":          {backAt: 100, at: 200, upTo: 165},
		"while a peer is away":         {backAt: 999, at: 300, upTo: 66},
		"just after its return":        {backAt: 200, at: 230, upTo: 66},
		"well after that":              {backAt: 200, at: 240, upTo: 205},
		"if it stays away":             {backAt: 999, at: 900, upTo: 865},
		"of a small state":             {backAt: 999, at: 200, small: true, upTo: 165},
		"when a service has just left": {backAt: 999, freedAt: 199, at: 200, upTo: 165},
		"later":                        {backAt: 999, freedAt: 199, at: 300, upTo: 233},
	} {
		k, upTo := Retention{Limits: &limits.Default().CatchUp}, uint64(0)
		for second := uint64(1); second <= c.at; second++ {
			h := Holdings{Checkpoint: second, Commit: second, Floor: second, Large: !c.small}
			if 100 < second && second < c.backAt {
				h.Floor = 100
			}
			if second >= c.freedAt {
				h.Freed = c.freedAt
			}
			upTo = max(upTo, k.Step(time.Duration(second)*time.Second, h))
		}
		if upTo != c.upTo {
			t.Errorf("%s: changes up to %d are forgotten, and not up to %d", name, upTo, c.upTo)
		}
	}
}

// P4317. Its last figures say that all replicas are level.
func TestAFollowerThatIsCutOffKeepsItsLastChanges(t *testing.T) {
	for _, cutAt := range []uint64{50, 200} { // the first is soon after its start
		k, upTo := Retention{Limits: &limits.Default().CatchUp}, uint64(0)
		for second := uint64(1); second <= cutAt+120; second++ {
			last := min(second, cutAt)
			upTo = max(upTo, k.Step(time.Duration(second)*time.Second, Holdings{Checkpoint: last, Commit: last, Floor: last, CutOff: second > cutAt, Large: true}))
		}
		if upTo != cutAt-35 {
			t.Errorf("cut off at %d, it has forgotten the changes up to %d", cutAt, upTo)
		}
	}
}
