//go:build slow

package e2e

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/topology"
)

func TestOneBitInAListOfPeersEndsNoReplica(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	u.run("replace 0/2")
	group := u.openGrid().Group(0)
	ctx, cancel := context.WithTimeout(u.Context(), 2*patience)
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
