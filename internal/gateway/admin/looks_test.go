package admin

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
)

// P1861. A crowded machine may delay a try, but one that waits for a whole reading can never be this quick.
func TestTheAutopilotWaitsOnlyForALoadThatItHasNotWatched(t *testing.T) {
	s, _ := serverAfterAMove(t, steadyService{"busy", 1, 0.6, true}, steadyService{"idle", 2, 0, true})
	measure := func(group uint32, watched time.Duration) time.Duration {
		seen := []look{{load: s.load(t.Context(), group, new(control.LoadQuestion), time.Minute)}}
		began := time.Now()
		seen[0].at = began.Add(-watched)
		s.busyAfter(t.Context(), group, began.Add(-averagesLag), seen)
		return time.Since(began)
	}
	for group, watched := range map[uint32]time.Duration{1: freshLook, 2: 0} {
		for try := 0; ; try++ {
			if took := measure(group, watched); took < freshLook {
				break
			} else if try == 10 {
				t.Fatalf("it waits %v for group %d, which it has watched for %v", took, group, watched)
			}
		}
	}
	if took := measure(1, 0); took < freshLook {
		t.Errorf("it has measured a new load for only %v", took)
	}
}
