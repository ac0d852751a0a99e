//go:build slow

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// generationIn returns that of the node whose folder is at a path.
func (u user) generationIn(path string) uint32 {
	config, err := topology.Folder(filepath.Join(u.home, path)).Config()
	u.must(err)
	m, _ := config.Grid.Find(config.ID())
	return m.Generation
}

// failsWithoutTheRegistry runs commands while the registry is paused.
func (u user) failsWithoutTheRegistry(lines ...string) {
	u.Helper()
	u.onEachReplica(grid.Registry, (*localgrid.Node).Pause)
	for _, line := range lines {
		u.fails(line)
	}
	u.onEachReplica(grid.Registry, (*localgrid.Node).Resume)
}

func TestReplaceAndAddGroupThatHaveTimedOutDoNothingTwice(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.failsWithoutTheRegistry("replace 0/1 --timeout 10s", "add-group --timeout 3s")
	u.run("replace 0/1")
	if generation := u.generationIn(localgrid.DefaultDir + "/nodes/0-1"); generation != 2 {
		t.Errorf("the replacement has generation %d", generation)
	}
	u.mentions("add-group", "Group 1 ")

	u.mentions("add-group", "Group 2 ")
	u.run("replace 0/1")
	if generation := u.generationIn(localgrid.DefaultDir + "/nodes/0-1"); generation != 3 {
		t.Errorf("a further replacement has generation %d", generation)
	}
}

func TestReplaceAndAddGroupThatCouldNotReportDoNothingTwice(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.provisionOnLoopback(3)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	u.must(err)
	defer full.Close()
	failToReport := func(line string) {
		cmd := exec.CommandContext(t.Context(), gridtest.Binary(u), strings.Fields(line)...)
		if cmd.Dir, cmd.Stdout = u.home, full; cmd.Run() == nil {
			t.Fatalf("%s has succeeded", line)
		}
	}
	failToReport("replace 0/1 --dir grid")
	u.run("replace 0/1 --dir grid")
	if generation := u.generationIn("grid/nodes/0-1"); generation != 2 {
		t.Errorf("the replacement has generation %d", generation)
	}

	// The first run is put back to where it would be had the registry's answer been lost.
	add, plan := "add-group --dir grid --hosts "+drawLoopback(), filepath.Join(u.home, "grid/authority/plan.json")
	before, err := os.ReadFile(plan)
	u.must(err)
	failToReport(add)
	u.must(os.WriteFile(plan, before, 0o600))
	folders := []string{"grid/nodes/1-0", "grid/nodes/1-1", "grid/nodes/1-2"}
	for _, folder := range folders {
		u.must(os.RemoveAll(filepath.Join(u.home, folder)))
	}
	failToReport(add)
	u.mentions(add, "--join 1")
	for _, folder := range folders {
		u.startNode(folder, "--admin", "127.0.0.1:0")
	}
	u.waitUntil("its nodes have started, and it has joined", func() bool {
		_, stderr, err := u.try(nil, "add-group --dir grid --join 1")
		if err != nil {
			u.contains(stderr, "doesn't serve")
		}
		return err == nil
	})
	u.mentions(add, "--join 2")
}

// S1001.
func TestALocalGatewayKeepsItsPortWhenItsReplacementIsRunAgain(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.failsWithoutTheRegistry("replace gateway/0 --timeout 8s")
	before := u.manifest().Gateways[0]
	if u.run("replace gateway/0"); u.manifest().Gateways[0] != before {
		t.Errorf("the gateway has moved from %s to %s", before, u.manifest().Gateways[0])
	}
}

// S1002.
func TestAddGroupDoesNotGoOnWithAGroupThatHasBeenRetiredSince(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.failsWithoutTheRegistry("add-group --timeout 8s")
	u.run("up --detach --port 0")
	u.run("drain 1")
	u.run("retire 1")
	u.mentions("add-group --timeout 30s", "Group 2 ")
}
