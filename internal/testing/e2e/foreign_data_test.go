//go:build slow

package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"meridian/internal/node/localgrid"
)

// One replica of seven is started on the data of an earlier grid, as on a machine that is used again, or on that of another
// group, as after two mounts have been mixed up. It may refuse to start, or be rebuilt. The other six must keep their data.
func TestForeignDataOnOneReplicaHarmsNoOther(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name             string
		sameGrid, reboot bool
	}{
		{"an earlier grid's, while the others run", false, false},
		{"an earlier grid's, and the group restarts", false, true},
		{"another group's, and the group restarts", true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			u, g := counterGrid(t, "5")
			var foreign string
			if c.sameGrid {
				u.run("deploy examples/counter --address other --group 1")
				foreign = u.agedData(g.Group(1), "other")
			} else {
				earlier, old := counterGrid(t, "1000")
				foreign = earlier.agedData(old.Group(0), "hits")
				earlier.run("down")
			}

			mixed, others := g.Group(0)[6], g.Group(0)[:6]
			if c.reboot {
				u.fault("kill", "0")
			}
			u.must(mixed.Wipe())
			u.must(os.Rename(foreign, mixed.DataDir()))
			u.must(mixed.Restart())
			u.fault("restart", "0")
			time.Sleep(10 * time.Second)

			t.Log(u.run("status 0"))
			ours, err := others[0].Health(t.Context())
			u.must(err)
			if theirs, err := mixed.Health(t.Context()); err == nil && theirs.Ready && theirs.Commit > ours.Commit+10 {
				t.Errorf("a replica is ready, and counts toward commits, at index %d of a group that is at %d", theirs.Commit, ours.Commit)
			}
			if total, _, err := u.try(nil, "call hits get --timeout 20s"); total != "5" {
				t.Errorf("the total was confirmed as 5, and is now %q: %v", total, err)
			}
			for _, n := range others {
				if h, err := n.Health(t.Context()); err != nil || h.LastRepair != "" {
					t.Errorf("replica %v, whose disk was sound, has given up its state: %s %v", n.ID, h.GetLastRepair(), err)
				}
			}
		})
	}
}

// counterGrid starts a grid whose counter, hits, is on group 0 and has a total.
func counterGrid(t *testing.T, total string) (user, *localgrid.Grid) {
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 7 --port 0 --old-disks 1") // or six that have restarted would wait for the seventh
	u.run("deploy examples/counter --address hits --group 0")
	u.prints("call hits add "+total, total)
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	return u, g
}

// agedData gives a group a few more leaders, and enough calls to cut its log, and returns the data of one replica, which it stops.
func (u user) agedData(group []*localgrid.Node, address string) string {
	for range 2 {
		for _, n := range group {
			if h, err := n.Health(u.Context()); err == nil && h.Role == "leader" {
				u.must(n.Stop())
				u.must(n.Restart())
				u.must(n.WaitReady(u.Context()))
				break
			}
		}
	}
	for range 50 {
		u.run("call %s add 0", address)
	}
	for range 12 { // these are rejected, and make the log long enough to be cut
		u.post("/v1/call/"+address+"/add", strings.Repeat("x", 1<<20))
	}
	time.Sleep(25 * time.Second) // until that is in a checkpoint
	u.must(group[6].Stop())
	return group[6].DataDir()
}
