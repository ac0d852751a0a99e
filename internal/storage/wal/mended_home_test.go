package wal

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// L1701.
func TestAHomeThatIsMendedIsWrittenWithinSeconds(t *testing.T) {
	readOnly := false
	m := newMachine(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if readOnly && strings.HasPrefix(op.Path, "home/") {
			return syscall.EROFS
		}
		return nil
	})))
	must(t, m.catchUp("disk"))
	m.copyLog("disk", "copy")
	l := m.open("disk")
	readOnly = true
	l.SupersedeCopies()
	for range 300 {
		extend(t, l, 1)
	}
	readOnly, l.disk.lineage.triedAt = false, l.disk.lineage.triedAt.Add(-maxRetryWait)
	extend(t, l, 1)
	if must(t, l.Close()); m.counts("copy") {
		t.Error("the copy still counts")
	}
}
