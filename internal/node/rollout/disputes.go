package rollout

import (
	"context"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
)

// awaitAgreement returns the groups in which no majority has come to share a state. Their replicas vote, and so count
// as ready, but answer no call.
func (r *Rollout) awaitAgreement(ctx context.Context, patience time.Duration) ([]string, error) {
	for began := time.Now(); ; process.Sleep(ctx, poll) {
		status, err := retry(ctx, r, r.API.Status, new(apiv1.StatusRequest))
		if err != nil {
			return nil, err
		}
		var disputed []string
		for _, g := range status.Groups {
			if lacksAgreement(g) {
				disputed = append(disputed, g.Name)
			}
		}
		if len(disputed) == 0 || time.Since(began) >= patience {
			return disputed, nil
		}
	}
}

// lacksAgreement wants a ready replica's word that a majority shares its state, unless the group is wholly down.
// Those in a dispute may all be running their logs again, and say nothing of it meanwhile.
func lacksAgreement(g *apiv1.GroupStatus) bool {
	answers := func(r *apiv1.ReplicaStatus) bool { return r.Role != "unreachable" }
	agrees := func(r *apiv1.ReplicaStatus) bool {
		return r.Ready && !strings.HasPrefix(r.WaitingFor, control.Disputed) && r.WaitingFor != control.Uncompared
	}
	return slices.ContainsFunc(g.Replicas, answers) && !slices.ContainsFunc(g.Replicas, agrees)
}
