//go:build slow

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/testing/loopdisk"
)

// L804: Linux writes copied files back only after half a minute, and calls are confirmed before that.
func TestAGridThatWasJustCopiedToItsHostSurvivesAPowerCut(t *testing.T) {
	t.Parallel()
	u, disk, host := newUser(t), loopdisk.New(t, "ext4", "defaults"), drawLoopback()
	u.run("provision --dir grid --groups 1 --replicas 1 --hosts %s --admin-host %[1]s", host)
	secret, err := os.ReadFile(filepath.Join(u.home, "grid", "operator.token"))
	u.must(err)
	reach := fmt.Sprintf(" --endpoint http://%s:7100 --token %s", host, strings.TrimSpace(string(secret)))
	u.must(os.Symlink(disk.Dir, filepath.Join(u.home, "host")))
	u.must(os.CopyFS(filepath.Join(disk.Dir, "nodes"), os.DirFS(filepath.Join(u.home, "grid", "nodes"))))
	// It stands for a restored grid's tables, which no replica writes again.
	const table = "nodes/0-0/data/restored-table"
	u.must(os.WriteFile(filepath.Join(disk.Dir, table), []byte("pairs"), 0o600))
	folders, err := os.ReadDir(filepath.Join(disk.Dir, "nodes"))
	u.must(err)
	start := func() (nodes []*exec.Cmd) {
		for _, f := range folders {
			nodes = append(nodes, u.startNode(filepath.Join("host", "nodes", f.Name())))
		}
		u.waitUntil("the grid is up", func() bool { _, _, err := u.try(nil, "status --check"+reach); return err == nil })
		return nodes
	}

	nodes := start()
	u.run("deploy examples/counter --address visits%s", reach)
	u.prints("call visits add 5"+reach, "5")
	for _, node := range nodes {
		u.kill(node)
	}
	disk.CutPower()
	for _, name := range []string{table, "nodes/0-0/node.pem", "nodes/gateway-0/token.key"} {
		if data, err := os.ReadFile(filepath.Join(disk.Dir, name)); len(data) == 0 {
			t.Fatalf("%s is lost: %v", name, err)
		}
	}
	start()
	u.prints("call visits get"+reach, "5")
}
