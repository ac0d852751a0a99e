//go:build slow

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/protocol/grid"
)

// withRole returns the replicas of group 0 that have it now.
func (u user) withRole(role string) (nodes []string) {
	type status struct {
		Groups []struct {
			Group    grid.GroupID
			Replicas []struct {
				Index int
				Role  string
			}
		}
	}
	for _, g := range decoded[status](u, "status").Groups {
		for _, r := range g.Replicas {
			if g.Group == 0 && r.Role == role {
				nodes = append(nodes, fmt.Sprint("0/", r.Index))
			}
		}
	}
	return nodes
}

func (u user) awaitKeepers(n int) {
	u.waitUntil(fmt.Sprint("group 0 has keepers: ", n), func() bool { return len(u.withRole("keeper")) == n || u.Failed() })
}

func TestAGroupWithKeepersServesThroughFaultsMovesAndBackups(t *testing.T) {
	u := newWarmUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "reader"), os.DirFS("testdata/reader")))
	u.fails("up --detach --replicas 5 --runners 2 --port 0", "a group of 5 has 3 to 5 runners, not 2")
	u.fails("up --detach --replicas 3 --runners 5 --port 0", "every replica is a runner")
	u.run("up --detach --groups 1 --replicas 5 --runners 3 --port 0")
	var readers []string
	for i := range 48 {
		readers = append(readers, fmt.Sprint("r", i))
	}
	u.run("deploy ./reader --address %s", strings.Join(readers, ","))
	u.run("deploy ./hoard --address large")
	for i := range 8 {
		u.run("call large fill %d", i)
	}
	u.step("under load", func(u user) {
		goOn := u.bumpAndRead(readers...)
		u.awaitKeepers(2)
		u.shows("status", "3 runners", "5/5")
		u.run("backup backups")

		u.awaitKeepers(2)
		lost := append(u.withRole("leader"), u.withRole("follower")...)[:2]
		u.fault("kill", lost...)
		goOn()
		u.fault("restart", lost...)
		u.awaitKeepers(2)

		u.fails("add-group --runners 9", "3 to 5 runners")
		u.run("add-group")
		u.run("deploy ./reader --address late")
		u.isOn("late", 1)
		if said := u.warns("move large r0 --to 1"); strings.Contains(said, "Warning") {
			u.Errorf("a move to a stricter group says: %s", said)
		}
		const warning = "group 0 believes a result that 2 replicas agree on, where group 1 needs 3"
		u.mentions("move large --to 0 --dry-run", warning)
		u.contains(u.warns("move large r0 --to 0"), warning)
		goOn()
		u.prints("call large count 7", "64")
	})
	u.step("at rest", func(u user) {
		u.awaitKeepers(0)
		u.mentions("add-group --runners 3", "Only 2 of its replicas must agree")
		u.run("down")
		u.fails("up --detach --runners 4 --port 0", "have 3 runners")
		u.run("up --detach --port 0")
		u.shows("status", "3 runners")
		u.run("down")
		r := newWarmUser(u.T)
		r.run("restore %s --port 0 --no-wait", filepath.Join(u.home, "backups"))
		r.prints("call large count 7", "64")
		if said := r.run("status"); strings.Contains(said, "runners") {
			u.Errorf("a restored grid has keepers, though nobody has asked for that: %s", said)
		}
	})
}
