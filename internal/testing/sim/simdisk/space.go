package simdisk

import (
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
)

// space makes a disk really fill: a write that doesn't fit fails with ENOSPC.
//
// So that a run replays, only what the replica writes on its own lanes is charged: the log, the ballast, and
// the tables of checkpoints and copies. A table that has been ingested belongs to Pebble, whose
// compactions free nothing here. [Disk.Compact] stands for them.
type space struct {
	mu      sync.Mutex
	free    int64
	ballast int64
	tables  int64            // ingested since the free space was set
	charged map[string]int64 // by file
}

// SetFree sets the free space, as another program would by writing or deleting its own files.
func (d *Disk) SetFree(bytes uint64) {
	d.space.mu.Lock()
	defer d.space.mu.Unlock()
	d.space.free, d.space.tables = int64(bytes), 0
}

// Uncompacted returns the size of the tables that have been ingested since then, less what Compact has freed.
func (d *Disk) Uncompacted() int64 {
	d.space.mu.Lock()
	defer d.space.mu.Unlock()
	return d.space.tables
}

// Compact frees all of those tables but for so many bytes.
func (d *Disk) Compact(kept int64) {
	d.space.mu.Lock()
	defer d.space.mu.Unlock()
	freed := max(0, d.space.tables-kept)
	d.space.free, d.space.tables = d.space.free+freed, d.space.tables-freed
}

// Available returns the free space and the ballast's.
func (d *Disk) Available() int64 { return d.space.left() + d.Ballast().Size() }

func (s *space) left() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return min(s.free, Capacity)
}

// extend charges a file up to a length.
func (s *space) extend(name string, length int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	more := length - s.charged[name]
	if more > s.free {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	if s.charged == nil {
		s.charged = map[string]int64{}
	}
	if more > 0 {
		s.free, s.charged[name] = s.free-more, length
	}
	return nil
}

func (s *space) forget(name string, refund bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if refund {
		s.free += s.charged[name]
	} else {
		s.tables += s.charged[name]
	}
	delete(s.charged, name)
}

// refundStaged refunds the tables that the last life left unfinished. Which of them a crash has kept, for the next
// life to remove, depends on Pebble's goroutines.
func (s *space) refundStaged() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name, bytes := range s.charged {
		if strings.HasSuffix(name, ".staged") {
			s.free += bytes
			delete(s.charged, name)
		}
	}
}

// Ballast returns the disk's ballast, which outlasts a crash.
func (d *Disk) Ballast() diskspace.Ballast { return ballast{&d.space} }

type ballast struct{ *space }

func (ballast) Adopt(string) bool { return false }

func (b ballast) Size() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.ballast
}

func (b ballast) Resize(bytes int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if bytes-b.ballast > b.free {
		return syscall.ENOSPC
	}
	b.free, b.ballast = b.free-(bytes-b.ballast), bytes
	return nil
}

// charges reports whether a file counts. None does on a mount that a crash has cut off.
func (m mount) charges(name string) bool {
	return (strings.HasPrefix(name, logDir+"/") || strings.HasSuffix(name, ".staged")) && m.FS == vfs.FS(m.disk.files)
}

func (m mount) Remove(name string) error {
	if m.charges(name) {
		m.disk.space.forget(name, true)
	}
	return m.FS.Remove(name)
}

func (m mount) Link(from, to string) error {
	if m.charges(from) {
		m.disk.space.forget(from, false)
	}
	return m.FS.Link(from, to)
}

type chargedFile struct {
	vfs.File
	mount mount
	name  string

	written int64 // by Write, which only a new file gets
}

func (f *chargedFile) Preallocate(offset, length int64) error {
	if !f.mount.charges(f.name) {
		return nil
	}
	return f.mount.disk.space.extend(f.name, offset+length)
}

func (f *chargedFile) WriteAt(p []byte, offset int64) (int, error) {
	if err := f.Preallocate(offset, int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}

func (f *chargedFile) Write(p []byte) (int, error) {
	if err := f.Preallocate(f.written, int64(len(p))); err != nil {
		return 0, err
	}
	f.written += int64(len(p))
	return f.File.Write(p)
}
