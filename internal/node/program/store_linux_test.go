package program

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
)

// A group that has halted serves nothing, not even deletions, until its nodes have written these.
func TestANodeThatHasReservedRoomCanSwitchOnAFullDisk(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=2m"); err != nil {
		t.Skipf("this needs the right to mount: %v", err)
	}
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	s := OpenStore(topology.Folder(dir))
	if err := s.Reserve(); err != nil {
		t.Fatal(err)
	}
	for _, record := range [][]byte{{1}, {2, 0, 0}, bytes.Repeat([]byte{3}, 400<<10)} {
		if err := os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 3<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the disk is not full: %v", err)
		}
		if err := errors.Join(s.Save(record), s.Reserve()); err != nil {
			t.Fatal(err)
		}
		if saved := OpenStore(topology.Folder(dir)).Saved(); !bytes.Equal(saved, record) {
			t.Fatalf("saved %d bytes, and read %d others", len(record), len(saved))
		}
	}
	if err := s.SetMark(Mark{"00", formats.Current, versions.Set{999}}); err != nil {
		t.Error(err)
	}
}
