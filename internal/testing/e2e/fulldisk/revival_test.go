//go:build slow

package fulldisk

import (
	"os/exec"
	"path/filepath"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

// Group 1 is the first choice for an heir. Its services may grow while an eighth of its disk is free.
func TestARevivalDoesWithoutAnHeirThatLacksRoom(t *testing.T) {
	for name, free := range map[string]int64{"from the start": 0, "only with the service": (*diskMiB/8 + 8) << 20} {
		t.Run(name, func(t *testing.T) {
			dir, place := filepath.Join(t.TempDir(), "grid"), t.TempDir()
			f := startWith(t, localgrid.Options{Dir: dir, Groups: 3, Replicas: 1}, "lost")
			meridian := func(args ...string) {
				if output, err := exec.CommandContext(t.Context(), gridtest.Binary(t), append(args, "--dir", dir)...).CombinedOutput(); err != nil {
					t.Fatalf("%v: %v\n%s", args, err, output)
				}
			}
			const values = 40
			f.store("lost", values)
			meridian("backup", place)
			if f.each(1, func(n *localgrid.Node) error { return n.FillDisk(free) }); free == 0 {
				f.awaitStatus("full")
			}
			f.each(0, (*localgrid.Node).Pause)
			meridian("revive", "0", place, "--yes", "--resume")
			for n := range uint64(values) {
				f.read("lost", n)
			}
		})
	}
}
