package disk

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"meridian/internal/platform/process"
	"meridian/internal/storage/store"
)

func TestMain(m *testing.M) {
	process.GiveTurn() // on few cores the first turn starts a goroutine, which would keep a bubble's time from passing
	m.Run()
}

func TestATableIsWholeOnceSyncedAndGoneSoonAfterItsRemoval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, disk := t.TempDir(), FS()
		name, backup := filepath.Join(dir, "1.sst"), filepath.Join(t.TempDir(), "1.sst")
		block := bytes.Repeat([]byte("pairs"), 800)
		for _, linked := range []bool{false, true} {
			f, err := disk.Create(name, store.CategoryCheckpoint)
			must(t, err)
			for range 1000 {
				_, err := f.Write(block)
				must(t, err)
			}
			must(t, f.Sync())
			expectWhole(t, name, block)
			must(t, f.Close())

			if linked {
				must(t, os.Link(name, backup))
			}
			must(t, disk.Remove(name))
			time.Sleep(reapSteps * reapInterval)
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("%s is left", left[0].Name())
			}
		}
		expectWhole(t, backup, block) // a file with another name must not be cut short
	})
}

func TestAStoreOpensWithoutWaitingForItsLeftoversToBeFreed(t *testing.T) {
	dir := t.TempDir()
	leftovers := []string{"7.staged", "8.sst" + doomedSuffix}
	for _, name := range leftovers {
		must(t, os.WriteFile(filepath.Join(dir, name), make([]byte, reapFloor), 0o600))
	}
	synctest.Test(t, func(t *testing.T) {
		s, err := store.Open(FS(), dir, store.Options{})
		must(t, err)
		must(t, s.Close())
		if left, _ := filepath.Glob(filepath.Join(dir, "*.staged")); len(left) != len(leftovers) {
			t.Errorf("only %v are left to be freed later", left)
		}
		time.Sleep(reapSteps * reapInterval)
		if left, _ := filepath.Glob(filepath.Join(dir, "*.staged")); len(left) > 0 {
			t.Errorf("%v are never freed", left)
		}
	})
}

func expectWhole(t *testing.T, name string, block []byte) {
	t.Helper()
	got, err := os.ReadFile(name)
	if must(t, err); !bytes.Equal(got, bytes.Repeat(block, 1000)) {
		t.Errorf("%s has %d bytes, or the wrong ones", name, len(got))
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// L801: the copy on which a build rehearses has such links to the tables of a state that is in use.
func TestRemovingASymbolicLinkLeavesItsTableWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, link := filepath.Join(t.TempDir(), "1.sst"), filepath.Join(t.TempDir(), "1.sst")
		block := bytes.Repeat([]byte("pairs"), 800)
		must(t, os.WriteFile(table, bytes.Repeat(block, 1000), 0o600))
		must(t, os.Symlink(table, link))
		ballast, err := OpenBallast(t.TempDir())
		if must(t, err); ballast.Adopt(link) {
			t.Fatal("the reserve has taken the table")
		}
		must(t, FS().Remove(link))
		time.Sleep(reapSteps * reapInterval)
		expectWhole(t, table, block)
	})
}
