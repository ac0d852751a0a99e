//go:build slow

package fulldisk

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// S1240.
func TestAGroupWhoseMountedStatesFillServesAndFreesThem(t *testing.T) {
	f := start(t, "hog", "neighbour")
	for _, n := range f.grid.Group(0) {
		state, kept := filepath.Join(n.DataDir(), "state"), t.TempDir()
		f.must(n.Stop())
		f.must(os.CopyFS(kept, os.DirFS(state)))
		f.must(syscall.Mount("tmpfs", state, "tmpfs", 0, "size=256m,mode=0700")) // it is detached with the disk that it is in
		f.must(os.CopyFS(state, os.DirFS(kept)))
		f.must(n.Restart())
		f.must(f.grid.WaitReady(t.Context()))
	}
	hog := f.flood("hog", 0, 0)
	f.awaitStatus("its disks are full, so no service may grow: delete or move")
	hog.stop()
	f.read("hog", 1)
	f.delete("hog")
	f.await("it has space again", func() bool { return f.waiting() == "" })
	f.store("neighbour", 8)
}
