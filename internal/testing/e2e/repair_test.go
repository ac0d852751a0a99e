package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/node/localgrid"
)

// A repair closes a replica and opens it again in the same process, which must hand it what the last life remembered.
// Otherwise the repair counts as a restart, and with a dead replica beside two such the group waits for trust-disks.
func TestReplicasThatRepairTheirStoresGoOnCountingBesideADeadOne(t *testing.T) {
	t.Parallel()
	u := newWarmUser(t)
	u.run("up --detach --groups 2 --replicas 3 --port 0")
	u.run("deploy hoard --address mover --group 0")
	u.run("deploy hoard --address resident --group 1")
	for _, name := range []string{"x", "y", "z"} { // too much for a move through the log, which has no copy
		u.run("call mover fill %s", name)
	}
	u.prints("call resident add 1", "1")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	dead, repairing := g.Group(1)[0], g.Group(1)[1:]

	// The move gets as far as its copies, and with no registry it stays there.
	for _, n := range g.Group(1) {
		u.must(n.Cut(0))
	}
	u.run("move mover --to 1 --no-wait")
	u.waitUntil("the destination expects the service", func() bool { return u.metric(dead, "replica_arriving_services") == "1" })
	u.fault("kill", "registry")
	u.must(dead.Kill())
	for _, n := range g.Group(1) {
		u.must(n.Heal())
	}
	for _, n := range repairing {
		pid := n.PID()
		u.waitUntil("a replica has found its copy damaged", func() bool {
			reopens := u.metric(n, "replica_reopens_total")
			if reopens == "0" {
				u.damageTables(n, "hoard/x/")
			}
			return reopens != "0" && reopens != ""
		})
		if n.PID() != pid {
			t.Fatalf("the process of %v has ended", n.ID)
		}
	}
	u.prints("call resident add 1", "2")

	u.fault("restart", "registry", dead.ID.String())
	u.waitUntil("the grid is healthy", u.healthy)
	u.prints("call mover count x", "64")
}

// metric returns the value of one of a node's metrics, or "" if the node doesn't give it.
func (u user) metric(n *localgrid.Node, name string) string {
	var page strings.Builder
	if n.Fetch(u.Context(), "/metrics", &page) == nil {
		for line := range strings.Lines(page.String()) {
			if strings.HasPrefix(line, "meridian_"+name) {
				return strings.TrimSpace(line[strings.LastIndex(line, " "):])
			}
		}
	}
	return ""
}

// damageTables overwrites the middle of each table that has a key with this text. A table may be gone at any time.
func (u user) damageTables(n *localgrid.Node, text string) {
	u.must(filepath.WalkDir(n.DataDir(), func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) != ".sst" {
			return nil
		}
		if table, _ := os.ReadFile(path); bytes.Contains(table, []byte(text)) {
			if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
				defer file.Close()
				_, err = file.WriteAt([]byte("damaged"), int64(len(table)/2))
				return err
			}
		}
		return nil
	}))
}
