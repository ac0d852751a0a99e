//go:build slow

package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/loopdisk"
)

func TestMostOfTheReserveCanBeWrittenWhileAnotherProgramTakesAllThatIsFree(t *testing.T) {
	for _, kind := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			const reserve = 16 << 20
			dir := loopdisk.New(t, kind, "defaults").Dir
			ballast, err := OpenBallast(filepath.Join(dir, "reserve"))
			must(t, err)
			space := diskspace.New(FS(), dir, reserve, ballast)
			log, err := wal.Open(FS(), filepath.Join(dir, "log"), wal.Options{Direct: true})
			must(t, err)
			defer log.Close()
			must(t, log.Prepare())
			filler, err := os.Create(filepath.Join(dir, "filler"))
			must(t, err)
			defer filler.Close()
			taken := int64(0)
			fill := func(step int64) {
				for fallocate(filler, taken, step) == nil {
					taken += step
				}
			}
			fill(4 << 20)
			fill(64 << 10)

			log.Append([]wal.Entry{{Index: 1, Term: 1, Data: make([]byte, 1<<20)}}) // into a spare segment, so without the reserve
			must(t, log.Pending().Flush())
			space.Measure()
			table, err := space.FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.Checkpoint }).Create(filepath.Join(dir, "1.staged"), store.CategoryCheckpoint)
			must(t, err)
			defer table.Close()
			for written, value := 0, make([]byte, 300_001); written < reserve*5/8; written += len(value) {
				if _, err := table.Write(value); err != nil {
					t.Fatalf("after %d bytes: %v", written, err)
				}
				fill(64 << 10)
			}
			must(t, table.Sync())
		})
	}
}

func TestSpaceThatIsFreedOnBtrfsIsSeenBeforeItsNextCommit(t *testing.T) {
	t.Parallel()
	dir := loopdisk.New(t, "btrfs", "commit=300").Dir
	filler, err := os.Create(filepath.Join(dir, "filler"))
	must(t, err)
	defer filler.Close()
	const reserve = 16 << 20
	space := diskspace.New(FS(), dir, reserve, nil)
	must(t, fallocate(filler, 0, space.FreeBytes()-reserve))
	must(t, unix.Syncfs(int(filler.Fd())))
	must(t, filler.Truncate(0))
	for began := time.Now(); space.Measure().Low(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("only %d bytes are free", space.FreeBytes())
		}
	}
}

func TestAFullBtrfsTakesWritesWithFewTransactions(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "S590", `MiB took \d+ transactions`) {
		return
	}
	const reserve, mib = 32 << 20, 16
	dir := loopdisk.New(t, "btrfs", "defaults").Dir
	ballast, err := OpenBallast(filepath.Join(dir, "reserve"))
	must(t, err)
	space := diskspace.New(FS(), dir, reserve, ballast)
	file, err := os.Create(filepath.Join(dir, "filler"))
	must(t, err)
	defer file.Close()
	taken := int64(0)
	for _, step := range []int64{4 << 20, 64 << 10} {
		for fallocate(file, taken, step) == nil {
			taken += step
		}
	}
	transaction := func() int {
		number, err := unix.IoctlGetInt(int(file.Fd()), btrfsStartSync)
		must(t, err)
		return number
	}
	table, err := space.FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.Checkpoint }).Create(filepath.Join(dir, "1.staged"), store.CategoryCheckpoint)
	must(t, err)
	defer table.Close()
	before := transaction()
	for range mib {
		_, err := table.Write(make([]byte, 1<<20))
		must(t, err)
	}
	if n := transaction() - before; n > mib {
		t.Fatalf("%d MiB took %d transactions", mib, n)
	}
}

// S828.
func TestFilesCanBeMadeWhileAnotherProgramTakesEveryInode(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := unix.Mount("none", dir, "tmpfs", 0, "size=256m,nr_inodes=2000"); err != nil {
		t.Skip("this needs root: ", err)
	}
	defer func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) }()
	ballast, err := OpenBallast(filepath.Join(dir, "reserve"))
	must(t, err)
	space := diskspace.New(FS(), dir, 16<<20, ballast)
	if space.Usage().Low() {
		t.Fatal("an empty disk is low")
	}
	taken := 0
	fill := func() {
		for os.WriteFile(filepath.Join(dir, fmt.Sprint("other-", taken)), nil, 0o600) == nil {
			taken++
		}
	}
	fill()
	if usage := space.Measure(); usage.Allows(diskspace.Growth) || !usage.Allows(diskspace.ClientCall) || space.FreeBytes() > 0 {
		t.Errorf("with no free inode it has %+v, and %d bytes free", usage, space.FreeBytes())
	}

	// A log goes round in a few files.
	files := space.FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.Essential })
	segment := func(n int) string { return filepath.Join(dir, fmt.Sprint(n, ".segment")) }
	for n := range 1000 {
		file, err := files.Create(segment(n), vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatalf("after %d files: %v", n, err)
		}
		if must(t, file.Close()); n >= 20 {
			must(t, files.Remove(segment(n-20)))
		}
		fill()
	}
	if reserve := ballast.Size(); reserve != 16<<20 {
		t.Errorf("the reserve is down to %d bytes", reserve)
	}
}

func TestTheReserveLetsFilesBeMadeOnABtrfsThatSmallFilesHaveFilled(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "S1624", `the reserve is no help`) {
		return
	}
	dir := loopdisk.New(t, "btrfs", "defaults").Dir
	ballast, err := OpenBallast(filepath.Join(dir, "reserve"))
	must(t, err)
	fs := diskspace.New(FS(), dir, 16<<20, ballast).FS(func(vfs.DiskWriteCategory) diskspace.Rank { return diskspace.Essential })
	filler, err := os.Create(filepath.Join(dir, "filler"))
	must(t, err)
	defer filler.Close()
	taken, files := int64(0), 0
	for before := -1; files > before; { // until a commit has freed nothing
		before = files
		must(t, unix.Syncfs(int(filler.Fd())))
		for _, step := range []int64{4 << 20, 64 << 10} {
			for fallocate(filler, taken, step) == nil {
				taken += step
			}
		}
		for _, size := range []int{1500, 0} {
			for os.WriteFile(filepath.Join(dir, fmt.Sprintf("%0200d", files)), make([]byte, size), 0o600) == nil {
				files++
			}
		}
	}
	for i := range 100 {
		path := filepath.Join(dir, fmt.Sprint("temporary.", i))
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			must(t, file.Close())
			err = fs.Rename(path, path+".done")
		}
		if err != nil {
			t.Fatalf("the reserve is no help with file %d: %v", i, err)
		}
	}
}
