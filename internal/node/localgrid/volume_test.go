package localgrid_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

func TestABoundedDiskFillsAndCanBeWiped(t *testing.T) {
	t.Parallel()
	const size = 512 << 20
	g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3, DiskBytes: size})
	n := g.Group(0)[0]
	check(t, n.Wipe())
	if free := n.FreeBytes(); free != size {
		t.Fatalf("a wiped disk has %d bytes free, not %d", free, size)
	}
	check(t, n.ResizeDisk(8<<20), n.FillDisk(0))
	probe := filepath.Join(n.DataDir(), "probe")
	if err := os.WriteFile(probe, []byte("x"), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("writing to a full disk: %v", err)
	}
	check(t, os.Remove(probe), n.UnfillDisk(), n.ResizeDisk(size), n.Restart(), n.WaitReady(patient(t)))
}
