package admin

import (
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/grid/control"
)

func TestEveryProcedureHasARole(t *testing.T) {
	service := apiv1.File_api_v1_grid_proto.Services().ByName("Grid")
	for i := range service.Methods().Len() {
		if procedure := "/" + string(service.FullName()) + "/" + string(service.Methods().Get(i).Name()); Roles[procedure] == "" {
			t.Errorf("%s has no role", procedure)
		}
	}
}

func TestDescribeGroup(t *testing.T) {
	follower := &control.Health{Role: "follower", Ready: true, Term: 2}
	leader := &control.Health{Role: "leader", Ready: true, Term: 2}
	deposed := &control.Health{Role: "leader", Term: 1}
	recovering := &control.Health{Role: "recovering", WaitingFor: "one more disk"}
	backedUp := &control.Health{Role: "leader", Ready: true, Streams: []*control.Backlog{
		{Group: 1, Bytes: 5, AgeNanos: int64(time.Millisecond)}, {Group: 2, Bytes: 7, AgeNanos: int64(time.Minute)},
	}}
	for _, c := range []struct {
		healths   []*control.Health
		condition apiv1.Condition
		leader    uint32
		stuck     []string
	}{
		{[]*control.Health{follower, leader, follower}, apiv1.Condition_CONDITION_HEALTHY, 1, nil},
		{[]*control.Health{follower, leader, deposed}, apiv1.Condition_CONDITION_DEGRADED, 1, nil},
		{[]*control.Health{backedUp, follower, nil}, apiv1.Condition_CONDITION_DEGRADED, 0, []string{"7 bytes have waited 1m0s for group 2 to take them"}},
		{[]*control.Health{nil, recovering, leader}, apiv1.Condition_CONDITION_DOWN, 2, []string{
			"1 of 3 replicas are ready; it needs 2, and a leader", "replica 1 waits for one more disk",
		}},
	} {
		if got := describeGroup(c.healths, nil); got.Condition != c.condition || got.GetLeader() != c.leader || !slices.Equal(got.Stuck, c.stuck) {
			t.Errorf("%v is described as %v", c.healths, got)
		}
	}
}
