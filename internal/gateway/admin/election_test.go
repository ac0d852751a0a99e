package admin_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

// The followers answer before the election, and the question for the leader is answered after it.
func TestAnElectionIsNotTakenForARelay(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3})
	api := apiv1connect.NewGridClient(&http.Client{Transport: bearer(g.Token())}, g.Gateways()[0])
	status := func() *apiv1.GroupStatus {
		groups := ask(t, api.Status, new(apiv1.StatusRequest)).Groups
		return groups[slices.IndexFunc(groups, func(g *apiv1.GroupStatus) bool { return g.Name == "0" })]
	}
	for range 3 {
		eventually(t, "all replicas are ready", func() bool {
			return !slices.ContainsFunc(status().Replicas, func(r *apiv1.ReplicaStatus) bool { return !r.Ready })
		})
		leader, err := g.Leader(t.Context(), 0)
		if err == nil {
			err = leader.Kill()
		}
		if err != nil {
			t.Fatal(err)
		}
		group := status()
		answered := slices.DeleteFunc(group.Replicas, func(r *apiv1.ReplicaStatus) bool { return r.Role == "unreachable" })
		if lines := strings.Join(group.Stuck, "\n"); len(answered) == 2 && strings.Contains(lines, "relay") {
			t.Fatalf("both live replicas answered directly, and the status says: %s", lines)
		}
		if err := leader.Restart(); err != nil {
			t.Fatal(err)
		}
	}
}
