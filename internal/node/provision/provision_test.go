package provision

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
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
	if _, err := plan.AddGroup([]string{"b", "c", "e"}, nil); err != nil {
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
		m, err := plan.Replace(id, "spare", nil)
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
func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func local() Spec {
	s := example()
	s.Data = "../../data"
	return s
}

func TestNoNewNodeIsPutWhereAnotherHasBeen(t *testing.T) {
	for _, trace := range []string{"nodes/2-0/data/log/label", "nodes/2-0/lock", "data/2-0/log/label"} {
		dir, s := t.TempDir(), local()
		plan, err := Create(dir, s)
		check(t, errors.Join(err, writeFiles(dir, map[string][]byte{trace: nil})))
		if _, err := plan.AddGroup(s.Hosts, nil); err == nil {
			t.Errorf("a group was added over %s", trace)
		}
		check(t, os.RemoveAll(filepath.Join(dir, "authority")))
		s.Groups++
		if _, err := Create(dir, s); err == nil || !has(topology.Folder(dir), trace) {
			t.Errorf("a grid was made over %s", trace)
		}
	}
}

func TestWhatIsInTheWayIsSetAside(t *testing.T) {
	dir, id := t.TempDir(), grid.NodeID{Group: 1, Index: 2}
	_, err := Create(dir, local())
	check(t, errors.Join(err, os.Remove(filepath.Join(dir, planFile)))) // as if it had been interrupted
	plan, err := Create(dir, local())
	check(t, errors.Join(err, writeFiles(dir, map[string][]byte{"data/1-2/log/label": nil})))
	_, err = plan.Replace(id, "", nil)
	check(t, err)
	for _, name := range []string{authorityFile, "nodes/0-0/node.pem", "data/1-2/log/label"} {
		if kept, _ := filepath.Glob(filepath.Join(dir, AsideFolder, "*", name)); len(kept) != 1 {
			t.Errorf("%s is kept as %v", name, kept)
		}
	}
	if has(topology.Folder(dir), "data/1-2") {
		t.Error("the replacement has its predecessor's disk")
	}
}

func TestABackupOfThePlanGivesNothingOutAgain(t *testing.T) {
	dir, id, hosts := t.TempDir(), grid.NodeID{Group: 1, Index: 2}, example().Hosts
	plan, err := Create(dir, example())
	check(t, err)
	var copies [2]*Plan
	for i := range copies {
		backup := t.TempDir()
		check(t, os.CopyFS(backup, os.DirFS(dir)))
		copies[i], err = Open(backup)
		check(t, err)
	}
	_, err = plan.AddGroup(hosts, nil)
	check(t, err)
	_, err = plan.Replace(id, "a", nil)
	check(t, err)
	listed := new(apiv1.DirectoryResponse)
	for _, m := range plan.Grid.Members {
		listed.Replicas = append(listed.Replicas, &apiv1.Replica{Group: m.Node.Group.String(), Index: uint32(m.Node.Index), Address: m.Address, Generation: m.Generation})
	}

	check(t, copies[0].CatchUp(listed))
	if m, err := copies[0].Replace(id, "a", nil); err != nil || m.Generation != 3 {
		t.Errorf("got %+v, %v", m, err)
	}
	if group, err := copies[0].AddGroup(hosts, nil); err != nil || group != 3 {
		t.Errorf("got group %v, %v", group, err)
	}
	_, err = copies[1].AddGroup([]string{"x", "y", "z"}, nil)
	if check(t, err); copies[1].CatchUp(listed) == nil {
		t.Error("a plan with a second group 2 was accepted")
	}
}

// A grid's folder and a node's both have a ca.pem, and the node can't start with another.
func TestNoGridIsMadeInTheFolderOfANode(t *testing.T) {
	plan, err := Create(t.TempDir(), example())
	check(t, err)
	folder := plan.Folder(grid.NodeID{})
	if _, err := Create(string(folder), example()); err == nil || has(folder, AsideFolder) {
		t.Errorf("a grid was made in %s: %v", folder, err)
	}
}

// P951.
func TestANewGridKeepsNoStateOfAnInterruptedRestore(t *testing.T) {
	dir, spec, interrupted := t.TempDir(), example(), errors.New("interrupted")
	spec.Furnish = func(p *Plan) error {
		return cmp.Or(os.MkdirAll(filepath.Join(p.Folder(grid.NodeID{}).Path(topology.RestoredFolder), "state"), 0o700), interrupted)
	}
	if _, err := Create(dir, spec); !errors.Is(err, interrupted) {
		t.Fatal(err)
	} else if _, err := Create(dir, example()); err != nil {
		t.Fatal(err)
	}
	aside := func(name string) int {
		found, _ := filepath.Glob(filepath.Join(dir, AsideFolder, "*/nodes/*", name))
		return len(found)
	}
	if aside(topology.ConfigFile) == 0 || aside(topology.RestoredFolder) > 0 {
		t.Errorf("%d folders were set aside, with %d states", aside(topology.ConfigFile), aside(topology.RestoredFolder))
	}
}

// P4321.
func TestAGroupOfAnotherSizeIsInNoOtherNodesConfiguration(t *testing.T) {
	plan, err := Create(t.TempDir(), example())
	if err != nil {
		t.Fatal(err)
	}
	added, err := plan.AddGroupOf(5, []string{"e", "f", "g", "h", "i"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for group, keeps := range map[grid.GroupID]bool{0: false, added: true} {
		m, err := plan.Replace(grid.NodeID{Group: group}, fmt.Sprint("spare", group), nil)
		if err != nil {
			t.Fatal(err)
		}
		folder, peers := plan.Folder(m.ID()), map[topology.Name]topology.Member{}
		config, err := folder.Config()
		if err != nil || topology.ReadSealed(folder.Path(topology.PeersFile), &peers) != nil {
			t.Fatal(err)
		}
		if (len(config.Grid.OtherSizes) > 0) != keeps {
			t.Errorf("node %v has the sizes %v", m.ID(), config.Grid.OtherSizes)
		}
		for _, peer := range plan.Grid.Group(added) {
			if _, configured := config.Grid.Find(peer.ID()); !configured && peers[peer.Node].Address != peer.Address {
				t.Errorf("node %v can't find %v", m.ID(), peer.ID())
			}
		}
	}
}
