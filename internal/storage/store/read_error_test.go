package store

import (
	"errors"
	"io/fs"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// L805: a repair took a copy that it had failed to read once for a damaged one.
func TestARepairErasesNothingBecauseAReadFailed(t *testing.T) {
	disk := vfs.NewMem()
	s := between(t, disk)
	before := contentsOf(t, s)
	must(t, s.Close())
	for nth := int64(1); ; nth++ {
		var reads atomic.Int64
		erased, err := repair(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead && strings.HasSuffix(op.Path, ".sst") && reads.Add(1) == nth {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})))
		if len(erased) > 0 || errors.Is(err, ErrDamaged) {
			t.Fatalf("when read %d failed, it erased %v, and ended with %v", nth, erased, err)
		}
		if reads.Load() < nth {
			break
		}
	}
	s = openSmall(t, disk)
	if !maps.EqualFunc(before, contentsOf(t, s), maps.Equal) {
		t.Error("the store has changed")
	}
}
