//go:build slow

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian/internal/sandbox"
)

func TestTheLongestKeysAreBackedUpAndListed(t *testing.T) {
	t.Parallel()
	const keys = 300 // with their values, several parts of a backup
	u := newUser(t)
	u.must(os.CopyFS(filepath.Join(u.home, "notebook"), os.DirFS("testdata/notebook")))
	u.run("up --detach --groups 1 --replicas 1 --port 0")
	u.run("deploy notebook --address urls")
	key := func(i int) string { return fmt.Sprintf("%0*d", sandbox.MaxKey, i) }
	c := u.dialGrid()
	for i := range keys {
		_, err := c.Call(u.Context(), "urls", "put", []byte(key(i)))
		u.must(err)
	}
	u.run("backup backups")
	u.run("backup backups")
	_, next, _ := strings.Cut(u.run("inspect urls keys"), "For the next page: ")
	u.mentions("inspect urls "+next, key(100), key(199))

	r := newUser(t)
	r.run("restore %s --port 0 --no-wait", filepath.Join(u.home, "backups"))
	r.mentions("inspect urls --prefix "+key(keys-1), fmt.Sprint(keys, " keys in all"), key(keys-1))
}

func TestARevivalThatWasCutShortKeepsItsBackupFromPrunes(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 2 --replicas 1 --port 0")
	u.run("deploy hoard --address visits --group 1")
	u.run("call visits add 5")
	u.run("backup backups")
	u.run("call visits add 1")
	u.run("backup backups --full")
	u.fault("kill", "1")
	u.fails("revive 1 backups --id 1 --yes --timeout 3s") // the retirement takes longer
	u.mentions("backup prune backups --keep 1", "Removed 0 backups")
	u.mentions("revive 1 backups --id 1 --yes --resume", "Resumed 1 service")
	u.prints("call visits get", "5")
	u.mentions("backup prune backups --keep 1", "Removed 1 backup")
}
