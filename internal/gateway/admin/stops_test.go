package admin_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/health"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// spares asks as can-stop does.
func (d day) spares(t *testing.T, id grid.NodeID) bool {
	return len(health.Halted(ask(t, d.Status, &apiv1.StatusRequest{ProveDisks: true}).Groups, func(g *apiv1.GroupStatus, r *apiv1.ReplicaStatus) bool {
		return g.Group == uint32(id.Group) && r.Index == uint32(id.Index)
	})) == 0
}

// S4120.
func TestNoToolStopsTheOnlyReplicaThatReachesTheOthers(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3, Proxied: true})
	d := operatorAt(g, 0)
	hub, a, b := g.Group(0)[0], g.Group(0)[1:2], g.Group(0)[2:]
	eventually(t, "the replica can be spared", func() bool { return d.spares(t, hub.ID) })
	if err := errors.Join(g.CutLinks(a, b), g.CutLinks(b, a)); err != nil {
		t.Fatal(err)
	}
	eventually(t, "it leads, and all are ready", func() bool {
		leader, err := g.Leader(t.Context(), 0)
		if err == nil && leader != hub {
			err = errors.Join(leader.Stop(), leader.Restart())
		}
		return errors.Join(err, g.WaitReady(t.Context())) == nil && leader == hub
	})
	if d.spares(t, hub.ID) {
		t.Fatal("can-stop says yes")
	}
	eventually(t, "either end of the link can be spared", func() bool { return d.spares(t, a[0].ID) && d.spares(t, b[0].ID) })
	for tool, try := range map[string]func(context.Context) error{
		"restart": func(ctx context.Context) error {
			return g.Roll(ctx, []*localgrid.Node{hub}, "", func(*localgrid.Node) {})
		},
		"replace on one machine": func(ctx context.Context) error {
			_, err := g.Replace(ctx, hub.ID)
			return err
		},
		"replace": func(ctx context.Context) error {
			_, err := d.SetReplica(ctx, connect.NewRequest(&apiv1.SetReplicaRequest{Replica: &apiv1.Replica{Group: "0", Generation: 2, Address: "127.0.0.1:1"}}))
			return err
		},
	} {
		eventually(t, tool+" names the link", func() bool { // a busy machine may give it another reason to refuse
			err := try(t.Context())
			if err == nil {
				t.Fatalf("%s has gone ahead", tool)
			}
			return strings.Contains(err.Error(), "mend the links [1-2]")
		})
	}
	g.HealLinks(a, b)
	g.HealLinks(b, a)
	eventually(t, "the replica can be spared again", func() bool { return d.spares(t, hub.ID) })
}

// S4121.
func TestAGatewayCountsTheReplicasThatItHasNeverMet(t *testing.T) {
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 1, Gateways: 2})
	d, away := operatorAt(g, 1), g.Group(grid.Gateways)[1]
	eventually(t, "the gateway has the list of revoked tokens", func() bool {
		_, err := d.Directory(t.Context(), connect.NewRequest(new(apiv1.DirectoryRequest)))
		return err == nil
	})
	if err := away.Stop(); err != nil {
		t.Fatal(err)
	}
	added, err := g.AddGroupOf(t.Context(), 5)
	if err != nil {
		t.Fatal(err)
	}
	d.kill(t, grid.Registry)
	if err := errors.Join(g.Group(added)[3].Kill(), g.Group(added)[4].Kill(), away.Restart()); err != nil {
		t.Fatal(err)
	}
	var seen *apiv1.GroupStatus
	eventually(t, "the gateway sees three ready replicas", func() bool {
		status, err := d.Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest)))
		if err != nil {
			return false
		}
		seen = status.Msg.Groups[len(status.Msg.Groups)-2]
		ready := slices.DeleteFunc(slices.Clone(seen.Replicas), func(r *apiv1.ReplicaStatus) bool { return !r.Ready })
		return seen.Name == fmt.Sprint(added) && len(ready) == 3
	})
	if len(seen.Replicas) != 5 || seen.Condition == apiv1.Condition_CONDITION_HEALTHY || d.spares(t, grid.NodeID{Group: added, Index: 2}) {
		t.Errorf("the group is taken for %v", seen)
	}
}
