package aside

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A log with half of its files would overwrite the rest.
func TestAMountIsSetAsideWholeWhereverThatIsInterrupted(t *testing.T) {
	files := []string{"1.segment", "2.segment", "label"}
	for limit := int64(0); ; limit++ {
		disk := vfs.NewMem()
		err := disk.MkdirAll("data/log/lost+found", 0o700)
		for _, name := range files {
			file, failure := disk.Create("data/log/"+name, vfs.WriteCategoryUnspecified)
			err = errors.Join(err, failure, file.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		var done atomic.Int64
		p := Place{Root: "data", Folder: "log", Name: "unreadable/log", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if done.Add(1) > limit {
				return errorfs.ErrInjected
			} else if op.Kind == errorfs.OpRename && op.Path == "data/log" {
				return syscall.EBUSY
			}
			return nil
		}))}
		interrupted := p.TakeAll()
		if p.FS = disk; p.Finish() != nil {
			t.Fatalf("it can't be finished after %d steps", limit)
		}
		count := func(dir string) int {
			names, _ := disk.List(dir)
			return len(slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(files, name) }))
		}
		left, taken := count("data/log"), count("data/log/unreadable/log")
		if left+taken != len(files) || left > 0 && (taken > 0 || interrupted == nil) {
			t.Fatalf("after %d steps, %d files are left and %d taken", limit, left, taken)
		}
		if interrupted == nil {
			return
		}
	}
}
