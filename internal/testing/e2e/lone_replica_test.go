//go:build slow

package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"meridian/internal/node/localgrid"
)

// The only replica of a group finds a hole in its log, and so knows that it has lost confirmed calls. With fewer than a
// majority that have their data the group must wait, and not answer from the state before the hole.
func TestALoneReplicaWithADamagedLogDoesNotAnswer(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy examples/counter --address hits --group 0")
	for range 19 {
		u.run("call hits add 1")
	}
	u.prints("call hits add 1", "20")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	lone := g.Group(0)[0]
	u.must(lone.Kill())

	const block, header = 4096, 120 // each of the last frames is one block
	segments, err := filepath.Glob(filepath.Join(lone.DataDir(), "log", "*.segment"))
	u.must(err)
	for _, name := range segments {
		data, err := os.ReadFile(name)
		u.must(err)
		if blocks := len(bytes.TrimRight(data, "\x00")) / block; blocks > 20 {
			data[(blocks-10)*block+header] ^= 1
			u.must(os.WriteFile(name, data, 0o600))
		}
	}
	u.must(lone.Restart())
	if total, _, err := u.try(nil, "call hits get --timeout 10s"); err == nil && total != "20" {
		t.Fatalf("the total was confirmed as 20, and is now %s\n%s", total, u.run("status 0"))
	}
}
