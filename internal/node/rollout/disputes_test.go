package rollout

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
)

func (g *fakeGrid) Status(context.Context, *connect.Request[apiv1.StatusRequest]) (*connect.Response[apiv1.StatusResponse], error) {
	status := new(apiv1.StatusResponse)
	if g.replicas != nil {
		status.Groups = []*apiv1.GroupStatus{{Name: "0", Replicas: g.replicas()}}
	}
	return connect.NewResponse(status), nil
}

// S5361
func TestARolloutNamesAGroupWhoseReplicasDontAgree(t *testing.T) {
	ready := func(waitsFor string) *apiv1.ReplicaStatus {
		return &apiv1.ReplicaStatus{Ready: true, WaitingFor: waitsFor}
	}
	down, sound, uncompared, disputed := &apiv1.ReplicaStatus{Role: "unreachable"}, ready(""), ready(control.Uncompared), ready(control.Disputed+": its state differs")
	type replicas = []*apiv1.ReplicaStatus
	for name, c := range map[string]struct {
		first, later replicas
		disputed     []string
	}{
		"a tie":                     {replicas{uncompared, uncompared, down}, replicas{disputed, disputed, down}, []string{"0"}},
		"both run their logs again": {replicas{{Role: "follower"}, {Role: "follower"}, down}, replicas{disputed, disputed, down}, []string{"0"}},
		"two against one":           {nil, replicas{uncompared, uncompared, disputed, down, down}, []string{"0"}},
		"a tie that is broken":      {replicas{disputed, disputed, down}, replicas{sound, down, sound}, nil},
		"a slow minority":           {nil, replicas{uncompared, sound, sound}, nil},
		"a dead group":              {nil, replicas{down, down, down}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inFakeGrid(t, func(t *testing.T, g *fakeGrid) {
				began := time.Now()
				g.replicas = func() replicas {
					if c.first != nil && time.Since(began) < unreadyTimeout/2 {
						return c.first
					}
					return c.later
				}
				for range 2 { // the second run finds the program in place
					if result, err := g.run(t.Context(), Nobody); err != nil || !slices.Equal(result.Disputed, c.disputed) {
						t.Errorf("got %+v, %v", result, err)
					}
				}
			})
		})
	}
}
