//go:build slow

package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// The group needs a leader to log its halt, and the operator's word to elect one. Only gateways of the new build are left to bring that.
func TestAGroupThatHasYetToSwitchTakesTheWordOnItsDisks(t *testing.T) {
	for name, pin := range map[string]string{"the bridge": bridgePin, "the last release": releasePin} {
		t.Run(name, func(t *testing.T) {
			old := buildPinned(t, pin)
			g := startGrid(t, builds{release: old, present: gridtest.Binary(t)}, "up --detach --port 0 --groups 2 --replicas 3")
			g.run(old, "deploy %s --address door --group 1", greeter(t))
			g.call("door", "greet", "ann")
			group := g.local.Group(1)
			for _, n := range group {
				g.must(n.Kill())
			}
			g.run(g.present, "rollout --majority")
			g.must(errors.Join(group[0].Restart(), group[1].Restart()))
			g.waitUntil("status says what the replicas wait for", func() bool {
				replicas := ask(g, g.api.Status, new(apiv1.StatusRequest)).Groups[1].Replicas
				return !slices.ContainsFunc(replicas[:2], func(r *apiv1.ReplicaStatus) bool { return !strings.Contains(r.WaitingFor, "trust-disks") })
			})
			g.waitUntil("both have taken the word", func() bool { // a busy machine may lose a question
				_, _ = g.try(g.present, "trust-disks 1 --yes")
				return ask(g, g.api.Status, new(apiv1.StatusRequest)).Groups[1].Leader != nil
			})
			if reply := g.call("door", "greet", "ann"); reply != "welcome back, ann" {
				t.Errorf("the reply is %q", reply)
			}
		})
	}
}

func greeter(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join(root, "examples/c-greeter/greeter.wasm"))
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Group 0 has never met the machines that group 1 now has, and hears of them only from the registry.
func TestAGroupThatWasDownFindsTheMachinesThatTheFirstReleaseReplaced(t *testing.T) {
	g := startOldGrid(t, "--groups 2 --replicas 3")
	g.must(os.CopyFS(filepath.Join(g.home, "ledger"), os.DirFS("testdata/ledger")))
	g.run(g.release, "deploy ./ledger --address near --group 0 --timeout %v", timeout)
	g.run(g.release, "deploy ./ledger --address far --group 1 --timeout %v", timeout)
	for _, n := range g.local.Group(0) {
		g.must(n.Kill())
	}
	for index := range uint16(3) {
		g.run(g.release, "replace %v", grid.NodeID{Group: 1, Index: index})
	}
	g.run(g.present, "rollout --majority --via %s", g.bridge)
	for _, r := range ask(g, g.api.Directory, new(apiv1.DirectoryRequest)).Replicas {
		if r.Generation > 1 && r.Signature == nil {
			t.Fatalf("this replacement is not signed: %v", r)
		}
	}
	g.run(g.present, "up --detach")
	if reply := g.call("near", "relay", "far add calls"); reply != "1" {
		t.Errorf("the reply is %q", reply)
	}
}

func TestADiskFromBeforeTwoRolloutsCatchesUp(t *testing.T) {
	bridge, last := buildPinned(t, bridgePin), buildPinned(t, releasePin)
	g := startGrid(t, builds{release: bridge, present: gridtest.Binary(t)}, "up --detach --port 0 --groups 1 --replicas 3")
	g.run(bridge, "deploy %s --address door", greeter(t))
	group := g.local.Group(0)
	g.must(group[1].CopyDisk())
	g.call("door", "greet", "ann")
	g.run(last, "rollout")
	g.rollOut()
	g.must(errors.Join(group[1].Rewind(), group[1].Restart()))
	g.awaitPresentBuild()
	g.must(group[0].Kill())
	if reply := g.call("door", "greet", "ann"); reply != "welcome back, ann" {
		t.Errorf("the reply is %q", reply)
	}
}
