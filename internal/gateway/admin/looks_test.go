package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"meridian/internal/protocol/control"
)

// P1861.
func TestTheAutopilotWaitsOnlyForALoadThatItHasNotWatched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := serverAfterAMove(t, steadyService{"busy", 1, 0.6, true}, steadyService{"idle", 2, 0, true})
		for _, c := range []struct {
			group         uint32
			watched, wait time.Duration
		}{{1, freshLook, 0}, {2, 0, lookEvery}, {1, 0, freshLook}} {
			load, began := s.load(t.Context(), c.group, new(control.LoadQuestion), time.Minute), time.Now()
			s.busyAfter(t.Context(), c.group, began.Add(-averagesLag), []look{{began.Add(-c.watched), load}})
			if took := time.Since(began); took != c.wait {
				t.Errorf("it waits %v for group %d, which it has watched for %v; want %v", took, c.group, c.watched, c.wait)
			}
		}
	})
}
