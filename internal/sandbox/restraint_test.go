package sandbox

import (
	"testing"
	"time"
)

func TestARestrainedProcessLeavesSomeOfItsMachineIdle(t *testing.T) {
	for name, c := range map[string]struct {
		cores, others float64 // of the machine, and that others use
		least, most   float64 // of a core, that it gets
	}{
		"an idle machine":              {2, 0, 0.95, 1},
		"a follower's":                 {2, 0.5, 0.95, 1},
		"a half-busy one":              {2, 1, 0.5, 0.7},
		"a leader's":                   {2, 1.3, 0.3, 0.4},
		"one that gives it too little": {2, 1.8, 0.19, 0.21},
	} {
		var now, used time.Duration
		r := restraint{cores: int(c.cores), readIdle: func() (time.Duration, error) {
			return time.Duration((c.cores-c.others)*float64(now)) - used, nil
		}}
		for now < 10*time.Second {
			const stint = 10 * time.Millisecond
			now, used = now+stint, used+time.Duration(min(c.cores-c.others, 1)*float64(stint))
			now += r.rest(now, used)
		}
		if got := float64(used) / float64(now); got < c.least || got > c.most {
			t.Errorf("on %s it has had %.2f of a core, want %v to %v", name, got, c.least, c.most)
		}
	}
}
