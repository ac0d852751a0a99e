package provision

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"meridian/internal/grid"
	"meridian/internal/topology"
)

func example() Spec {
	return Spec{
		Groups: 2, Replicas: 3, Hosts: []string{"a", "b", "c", "d"}, Gateways: []string{"a", "a"},
		Settings: Settings{Port: 8100, PublicPort: 7100, ListenHost: "0.0.0.0", AdminHost: "127.0.0.1", Data: "/data"},
	}
}

func has(folder topology.Folder, name string) bool {
	_, err := os.Stat(folder.Path(name))
	return err == nil
}

func TestNodesShareNoPortAndAGroupsReplicasNoHost(t *testing.T) {
	plan, err := Create(t.TempDir(), example())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := plan.AddGroup([]string{"b", "c", "e"}); err != nil {
		t.Fatal(err)
	}
	taken := map[string]bool{}
	for _, m := range plan.Grid.Members {
		folder, gateway := plan.Folder(m.ID()), m.Node.Group == grid.Gateways
		c, err := folder.Config()
		if err != nil {
			t.Fatal(err)
		}
		claims := []string{c.Listen, c.Admin + c.Public}
		if !gateway {
			claims = append(claims, c.Data, fmt.Sprint("a replica of ", m.Node.Group))
		}
		for _, claim := range claims {
			if claim += " on " + Host(m); taken[claim] {
				t.Errorf("%s is there twice", claim)
			}
			taken[claim] = true
		}
		if has(folder, topology.TokenKeyFile) != gateway || has(folder, topology.FounderFile) == gateway || c.FaultSwitch {
			t.Errorf("node %v has been given the wrong powers", m.ID())
		}
	}
	if got := plan.Endpoints(); !slices.Equal(got, []string{"https://a:7100", "https://a:7101"}) {
		t.Errorf("endpoints %v", got)
	}
}

func TestEachReplacementHasANewGenerationAndFoundsNothing(t *testing.T) {
	dir, id := t.TempDir(), grid.NodeID{Group: 1, Index: 2}
	if _, err := Create(dir, example()); err != nil {
		t.Fatal(err)
	}
	for generation := uint32(2); generation <= 3; generation++ {
		plan, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		m, err := plan.Replace(id, "spare")
		if err != nil || m.Generation != generation || Host(m) != "spare" || has(plan.Folder(id), topology.FounderFile) {
			t.Fatalf("got %+v, %v", m, err)
		}
	}
	if _, err := Create(dir, example()); err == nil {
		t.Error("a grid's keys were overwritten")
	}
}

func TestAGroupToleratesAMinorityOfOldDisksUnlessItsOperatorChoosesFewer(t *testing.T) {
	for _, c := range []struct {
		replicas int
		chosen   *int
		want     int
	}{{1, nil, 0}, {3, nil, 1}, {4, nil, 1}, {5, nil, 2}, {7, nil, 3}, {7, new(1), 1}, {7, new(0), 0}} {
		spec := example()
		spec.Replicas, spec.OldDisks = c.replicas, c.chosen
		plan, err := Create(t.TempDir(), spec)
		if err != nil {
			t.Fatal(err)
		}
		if config, err := plan.Folder(grid.NodeID{}).Config(); err != nil || config.Grid.OldDisks != c.want {
			t.Errorf("a group of %d is not told to tolerate %d old disks: %+v, %v", c.replicas, c.want, config, err)
		}
	}
}
