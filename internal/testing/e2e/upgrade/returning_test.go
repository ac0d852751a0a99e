//go:build slow

package upgrade

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid/gridtest"
)

// The group needs a leader to log its halt, and the operator's word to elect one. Only gateways of the new build are left to bring that.
func TestAGroupThatHasYetToSwitchTakesTheWordOnItsDisks(t *testing.T) {
	old := buildOf(t, pinned(t, releasePin))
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
}

func greeter(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join(root, "examples/c-greeter/greeter.wasm"))
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func TestADiskFromBeforeSeveralRolloutsCatchesUp(t *testing.T) {
	second := buildOf(t, secondRelease)
	g := startGrid(t, builds{release: second, present: gridtest.Binary(t)}, "up --detach --port 0 --groups 1 --replicas 3")
	g.run(second, "deploy %s --address door", greeter(t))
	group := g.local.Group(0)
	g.must(group[1].CopyDisk())
	g.call("door", "greet", "ann")
	g.wantTooOld()
	g.rollOutReleasesAfter(25)
	g.rollOut()
	g.must(errors.Join(group[1].Rewind(), group[1].Restart()))
	g.awaitPresentBuild()
	g.must(group[0].Kill())
	if reply := g.call("door", "greet", "ann"); reply != "welcome back, ann" {
		t.Errorf("the reply is %q", reply)
	}
}
