package diskspace_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/diskspace"
	"meridian/internal/sim/simdisk"
)

// A replica has restarted in the middle of a catch-up. Its ballast holds the space of its old state, and another
// program has all the rest.
func TestHeldSpaceOutlastsARestartAndCanBeWritten(t *testing.T) {
	const reserve, held = 1 << 20, 16 << 20
	disk := simdisk.New()
	if err := disk.Ballast().Resize(held); err != nil {
		t.Fatal(err)
	}
	disk.SetFree(0)
	space := diskspace.New(disk.Mount(), ".", reserve, disk.Ballast())
	if usage := space.Measure(); disk.Ballast().Size() != held || usage.Reserve != reserve || usage.Low() {
		t.Fatalf("the ballast has %d bytes: %+v", disk.Ballast().Size(), usage)
	}

	table, err := space.FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.CatchUp }).Create("1.staged", "")
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	if _, err := table.Write(make([]byte, held/2)); err != nil {
		t.Fatal(err)
	}
	space.Release()
	if space.Measure(); disk.Ballast().Size() != reserve || space.FreeBytes() != held/2-reserve {
		t.Fatalf("the ballast has %d bytes, and %d are free", disk.Ballast().Size(), space.FreeBytes())
	}
}
