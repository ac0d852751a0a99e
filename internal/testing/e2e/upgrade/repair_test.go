//go:build slow

package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/replica"
)

// L800. These are the steps of docs/upgrading.md for a group that a3ed2929 can't restart.
func TestAGroupThatCannotReplayItsLogComesBackByTheRepair(t *testing.T) {
	t.Parallel()
	repair := buildPinned(t, "deploy/repair-commit")
	b := builds{release: filepath.Join(t.TempDir(), "release"), present: gridtest.Binary(t)}
	if err := buildCommit("a3ed2929", b.release); err != nil {
		t.Fatal(err)
	}
	g := startGrid(t, b, "up --detach --port 0 --groups 2 --replicas 3")
	source := func(path string) string { return filepath.Join(b.release+".src", path) }
	anyReplica := func(is func(*apiv1.ReplicaStatus) bool) bool {
		status, err := g.api.Status(t.Context(), connect.NewRequest(new(apiv1.StatusRequest)))
		return err != nil || slices.ContainsFunc(status.Msg.Groups, func(group *apiv1.GroupStatus) bool {
			return group.Name == "0" && slices.ContainsFunc(group.Replicas, is)
		})
	}

	// A sixth of the quota isn't worth a report while one group has services, and is once two have.
	g.run(b.release, "tenant create acme --bytes 60000")
	g.run(b.release, "deploy %s --address acme:notes --group 0", source("internal/testing/e2e/testdata/notebook"))
	g.run(b.release, "deploy %s --address counter --group 0", source("examples/counter"))
	g.run(b.release, "call acme:notes put k")
	g.run(b.release, "deploy %s --address other --group 1", source("examples/counter"))
	var deployed uint64
	g.waitUntil("the replicas answer", func() bool {
		return !anyReplica(func(r *apiv1.ReplicaStatus) bool { deployed = max(deployed, r.Applied); return !r.Ready })
	})
	total := 0
	add := func(program string) {
		total++
		if got := strings.TrimSpace(g.run(program, "call counter add 1")); got != strconv.Itoa(total) {
			t.Fatalf("the counter says %s after %d calls", got, total)
		}
	}
	g.waitUntil("all have a later checkpoint", func() bool {
		add(b.release)
		return !anyReplica(func(r *apiv1.ReplicaStatus) bool { return r.Checkpoint <= deployed })
	})
	for range 10 {
		add(b.release)
	}
	g.run(b.release, "down")

	up := exec.Command(b.release, "up", "--detach", "--dir", g.dir())
	g.must(up.Start())
	stopUp := func() { _, _ = up.Process.Kill(), up.Wait() }
	defer stopUp()
	g.waitUntil("the group is stuck", func() bool {
		status, _ := exec.Command(b.release, "status", "--json", "--dir", g.dir()).Output()
		return strings.Count(string(status), replica.WrongBuild) >= 3
	})
	stopUp()

	g.run(repair, "down")
	for _, n := range g.local.Nodes() { // the alarms so far were due
		g.must(os.Truncate(n.LogPath(), 0))
	}
	g.run(repair, "up --detach")
	add(repair)
	g.run(b.present, "rollout")
	add(b.present)
	g.run(b.present, "down")
	g.run(b.present, "up --detach")
	add(b.present)
	if keys := g.run(b.present, "inspect acme:notes"); !strings.Contains(keys, "9.8 KiB") {
		t.Errorf("the tenant's service has:\n%s", keys)
	}
}
