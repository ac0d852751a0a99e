package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/knownbug"
)

func TestALogNoLongerCountsOnceItsCopyHasCaughtUp(t *testing.T) {
	if knownbug.Open(t, "L1461", `the older log still counts`) {
		return
	}
	m := newMachine(t, vfs.NewMem())
	_, err := vfs.Clone(m.fs, m.fs, "disk", "copy")
	must(t, err)
	l := m.open("copy")
	l.Healed()
	extend(t, l, 1)
	if must(t, l.Close()); !m.counts("copy") {
		t.Fatal("the copy doesn't count")
	}
	if m.counts("disk") {
		t.Fatal("the older log still counts")
	}
}
