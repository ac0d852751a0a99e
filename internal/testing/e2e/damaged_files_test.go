//go:build slow

package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/zeebo/xxh3"

	"meridian/internal/identity/topology"
)

func TestOneBitInAListOfPeersEndsNoReplica(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("replace 0/2")
	group := u.openGrid().Group(0)
	ctx, cancel := context.WithTimeout(u.Context(), 2*waitLimit)
	defer cancel()
	path := filepath.Join(u.gridDir(), "nodes", "0-0", topology.PeersFile)
	for _, flip := range [][2]string{{`"generation": 2`, `"generation": 6`}, {"{", "z"}} {
		u.must(group[0].Kill())
		text, err := os.ReadFile(path)
		if u.must(err); !bytes.Contains(text, []byte(flip[0])) {
			u.Fatalf("%s has no %s", text, flip[0])
		}
		u.must(os.WriteFile(path, bytes.Replace(text, []byte(flip[0]), []byte(flip[1]), 1), 0o600))
		u.must(group[0].Restart())
		for _, n := range group {
			u.must(n.WaitReady(ctx))
		}
		u.run("call visits add 1")
	}
	u.prints("call visits get", "2")
}

func TestAnOldBuildsLogUnderARunningReplicaIsNotMarked(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	n := u.openGrid().Group(0)[2]
	u.must(n.Pause())
	entries, err := os.ReadDir(n.DataDir())
	u.must(err)
	for _, entry := range entries {
		u.must(os.RemoveAll(filepath.Join(n.DataDir(), entry.Name())))
	}
	label, log := make([]byte, 4096), filepath.Join(n.DataDir(), "log")
	label[8] = 2 // the version
	binary.LittleEndian.PutUint64(label, xxh3.Hash(label[8:24]))
	u.must(os.Mkdir(log, 0o700))
	u.must(os.WriteFile(filepath.Join(log, "label"), label, 0o600))
	u.must(n.Resume())
	u.waitUntil("the node has refused the log", func() bool {
		u.try(nil, "call visits add 1")
		return !n.Running()
	})
	for _, dir := range []string{n.DataDir(), log} {
		if marks, _ := filepath.Glob(filepath.Join(dir, "owner-*")); len(marks) > 0 {
			t.Errorf("it has written %v", marks)
		}
	}
}

func TestAFolderThatIsEmptiedUnderItsReplicaGetsItsMarksBack(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	n := u.openGrid().Group(0)[2]
	u.must(n.Pause())
	entries, err := os.ReadDir(n.DataDir())
	u.must(err)
	for _, entry := range entries {
		u.must(os.RemoveAll(filepath.Join(n.DataDir(), entry.Name())))
	}
	u.must(os.Mkdir(filepath.Join(n.DataDir(), "state"), 0o700))
	u.must(os.WriteFile(filepath.Join(n.DataDir(), "state", "000007.sst"), []byte("what it was writing"), 0o600))
	u.must(n.Resume())
	u.waitUntil("it is marked again", func() bool {
		u.try(nil, "call visits add 1")
		marks, _ := filepath.Glob(filepath.Join(n.DataDir(), "owner-*"))
		return len(marks) > 0
	})
	u.waitUntil("it has healed", u.healthy)
}
