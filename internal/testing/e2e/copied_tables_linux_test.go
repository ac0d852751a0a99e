//go:build slow

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/loopdisk"
)

// hoards deploys services on group 0 that each have so many quarters of a MiB, and returns a check of all that they hold.
func (u user) hoards(quarters ...int) (addresses string, check func()) {
	for i, n := range quarters {
		u.run("deploy hoard --address h%d --group 0", i)
		for part := range n {
			u.run("call h%d fill p%d", i, part)
		}
		addresses += fmt.Sprintf(" h%d", i)
	}
	checks := 0
	return addresses, func() {
		u.Helper()
		checks++
		for i, n := range quarters {
			u.prints(fmt.Sprintf("call h%d add 1", i), fmt.Sprint(checks))
			for part := range n {
				u.prints(fmt.Sprintf("call h%d count p%d", i, part), "64")
			}
		}
	}
}

// gather waits for the moves that are under way, and then brings the services that those have left behind to a group.
func (u user) gather(addresses string, group int) {
	u.waitUntil("all services have moved", func() bool {
		_, _, _ = u.try(nil, "moves --active --wait") // a fault may have aborted some
		_, _, _ = u.try(nil, fmt.Sprintf("move%s --to %d", addresses, group))
		for address := range strings.FieldsSeq(addresses) {
			if decoded[struct{ Group int }](u, "where %s", address).Group != group {
				return false
			}
		}
		return true
	})
}

// The groups have one replica each, so no peer can make up for what a cut loses.
func TestCopiesOfOneTableAndOfSeveralSurvivePowerCuts(t *testing.T) {
	t.Parallel()
	u, disk := newUser(t), loopdisk.New(t, "ext4", "defaults")
	u.must(os.Mkdir(filepath.Join(disk.Dir, "grid"), 0o700))
	u.must(os.Symlink(filepath.Join(disk.Dir, "grid"), u.gridDir()))
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	addresses, check := u.hoards(3, 5, 9, 24)
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	t.Cleanup(func() { u.fault("kill", "0", "1", "registry", "gateway") })
	// The cuts come when a copy's table is being written, when one has been named, and when all are owned.
	for round, sign := range []string{"*.staged", "*.copy", ""} {
		to := (round + 1) % 2
		u.run("move%s --to %d --no-wait --rate 2MiB", addresses, to)
		if sign == "" {
			u.gather(addresses, to)
		} else {
			u.waitUntil("the destination has "+sign, func() bool {
				found, _ := filepath.Glob(filepath.Join(g.Group(grid.GroupID(to))[0].DataDir(), "state", sign))
				return len(found) > 0 || decoded[struct{ Group int }](u, "where h3").Group == to // a slow test may miss the moment
			})
		}
		u.fault("pause", "0", "1", "registry")
		u.fault("kill", "0", "1", "registry", "gateway")
		disk.CutPower()
		u.fault("restart", "0", "1", "registry", "gateway")
		u.waitUntil("the grid is healthy", u.healthy)
		u.gather(addresses, to)
		check()
	}
}

// The damage comes once the copies are part of the state, and is met when they are read for the next move.
func TestDamageToTablesThatWereOnceCopiesReachesNoOtherReplica(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	addresses, check := u.hoards(3, 5, 9, 24)
	u.run("move%s --to 1", addresses)
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	var victim *localgrid.Node
	u.waitUntil("a follower owns the copies", func() bool {
		check()
		for _, n := range g.Group(1) {
			if copies, _ := filepath.Glob(filepath.Join(n.DataDir(), "state", "*.copy")); len(copies) == 0 && u.metric(n, "replica_leader") == "0" {
				victim = n
			}
		}
		return victim != nil
	})
	u.damageTables(victim, "hoard/p")
	u.gather(addresses, 0)
	check()
	u.waitUntil("the follower has found the damage, and has healed", func() bool {
		reopens := u.metric(victim, "replica_reopens_total")
		return reopens != "0" && reopens != "" && u.healthy()
	})
	u.gather(addresses, 1)
	check()
}
