package diskspace_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/simdisk"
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

// An emptyDisk has nothing on it.
type emptyDisk struct {
	vfs.FS
	bytes uint64
}

func (d emptyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.bytes, TotalBytes: d.bytes}, nil
}

// S101: a replica may take an entry before it has seen that only its reserve is left. A checkpoint must still be able to free that.
func TestTheReserveOfAnyDiskHoldsTheLargestEntryTwice(t *testing.T) {
	const largest = grid.MaxFrameBytes / 2
	for bytes := uint64(8 << 20); bytes <= 1<<40; bytes *= 2 {
		usage := diskspace.New(emptyDisk{vfs.NewMem(), bytes}, ".", 512<<20, nil).Usage()
		if usage.Available = usage.Reserve; usage.Entries() < 2*largest {
			t.Errorf("a disk of %d MiB has a reserve of %d", bytes>>20, usage.Reserve>>20)
		}
	}
}

// The claim has taken every free byte, and is so large that the disk isn't low.
func TestClaimedSpaceCanBeWrittenAndIsGivenBack(t *testing.T) {
	const reserve, claim = 1 << 20, 16 << 20
	disk := simdisk.New()
	disk.SetFree(reserve + claim)
	space := diskspace.New(disk.Mount(), ".", reserve, disk.Ballast())
	space.Claim(claim)
	if usage := space.Measure(); space.FreeBytes() != 0 || usage.Low() || space.Unclaimed().Available != reserve {
		t.Fatalf("%d bytes are free: %+v", space.FreeBytes(), usage)
	}
	table, err := space.FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.Checkpoint }).Create("1.staged", "")
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	if _, err := table.Write(make([]byte, claim/2)); err != nil {
		t.Fatal(err)
	}
	space.Claim(0)
	if usage := space.Measure(); disk.Ballast().Size() != reserve || space.Unclaimed() != usage {
		t.Fatalf("the ballast has %d bytes: %+v", disk.Ballast().Size(), space.Unclaimed())
	}
}

func TestADiskThatReportsLessThanNothingIsFull(t *testing.T) {
	if space := diskspace.New(emptyDisk{vfs.NewMem(), 1<<64 - 16<<10}, ".", 1<<20, nil); space.FreeBytes() != 0 {
		t.Errorf("it has %d bytes free", space.FreeBytes())
	}
}

// disks gives each folder a disk, of which it has the free MiB and all.
type disks struct {
	vfs.FS
	mib map[string][2]uint64
}

func (d disks) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.mib[dir][0] << 20, TotalBytes: d.mib[dir][1] << 20}, nil
}

// S1240.
func TestTheRanksApplyToWhicheverMountRunsOutFirst(t *testing.T) {
	fs := disks{vfs.NewMem(), map[string][2]uint64{"roomy": {90000, 100000}, "full": {100, 100000}, "small": {1000, 1024}}}
	for _, c := range []struct {
		own                string
		mounts             diskspace.Mounts
		available, reserve int64
	}{
		{"roomy", diskspace.Mounts{State: "full"}, 100, 512},
		{"roomy", diskspace.Mounts{Log: "full"}, 100, 512},
		{"full", diskspace.Mounts{State: "roomy"}, 100, 512},
		{"full", diskspace.Mounts{Log: "roomy", State: "roomy"}, 90000, 512},
		{"roomy", diskspace.Mounts{State: "small"}, 1000, 128},
		{"roomy", diskspace.Mounts{Log: "small"}, 90000, 128},
	} {
		space := diskspace.NewMounted(fs, c.own, c.mounts, 512<<20, nil)
		if u := space.Usage(); u.Available>>20 != c.available || u.Reserve>>20 != c.reserve || space.FreeBytes() != u.Available {
			t.Errorf("%+v: it has %d MiB, with %d free and a reserve of %d", c, u.Available>>20, space.FreeBytes()>>20, u.Reserve>>20)
		}
	}
}

// S1462.
func TestALowLogDiskNeedsNoRoomForAStateOrACompaction(t *testing.T) {
	fs := disks{vfs.NewMem(), map[string][2]uint64{"state": {2000, 2048}, "low": {190, 200}, "full": {10, 200}}}
	for log, fits := range map[string]bool{"low": true, "full": false} {
		space := diskspace.NewMounted(fs, "state", diskspace.Mounts{Log: log}, 512<<20, nil)
		space.ExpectCompaction(500 << 20)
		u := space.Measure()
		if spare := u.SpareForState(diskspace.CatchUp) >> 20; spare > 1000 != fits || spare > 1500 || u.Allows(diskspace.Growth) != fits {
			t.Errorf("beside a %s log a state may have %d MiB, and services may grow: %v", log, spare, u.Allows(diskspace.Growth))
		}
	}
}

// A robbed ballast is on a disk where another program takes each byte as soon as it is free.
type robbed struct {
	diskspace.Ballast
	disk *simdisk.Disk
}

func (b robbed) Resize(bytes int64) error {
	defer b.disk.SetFree(0)
	return b.Ballast.Resize(bytes)
}

func TestAProgramThatWinsEveryRaceDoesNotGetTheReserve(t *testing.T) {
	if knownbug.Open(t, "S1241", `of the reserve are left`) {
		return
	}
	const reserve = 1 << 20
	disk := simdisk.New()
	if err := disk.Ballast().Resize(reserve); err != nil {
		t.Fatal(err)
	}
	disk.SetFree(0)
	space := diskspace.New(disk.Mount(), ".", reserve, robbed{disk.Ballast(), disk})
	table, err := space.FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.Checkpoint }).Create("1.staged", "")
	if err == nil {
		_, err = table.Write(make([]byte, reserve/16))
	}
	if left := disk.Ballast().Size(); err != nil || left < reserve/2 {
		t.Fatalf("%d bytes of the reserve are left, and the write ended with %v", left, err)
	}
}
