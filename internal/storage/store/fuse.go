package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
)

// A fuse is the file system as Pebble sees it. Once the store has failed, it refuses every change,
// so the disk stays as a crash at that moment would have left it. Pebble gets the same safety by
// ending the process; with the fuse it can be made to carry on until it is closed.
//
// Pebble can't survive an error in the middle of a change to its manifest, so the fuse hides
// those. Nothing can be built on the lie, as nothing more reaches the disk, and the store checks
// the fuse before it reports any write as done.
type fuse struct {
	vfs.FS
	store *Store
}

// watch fails the store on an I/O error. A missing or short file is left for Pebble to judge.
func (f fuse) watch(err error) error {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		f.store.fail(err)
	}
	return err
}

func (f fuse) change(do func() error) error {
	if err := f.store.Err(); err != nil {
		return err
	}
	return f.store.fail(do())
}

func (f fuse) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, f.watch(err)
	}
	return fusedFile{file, f}, nil
}

func (f fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	base := f.PathBase(name)
	marker := strings.HasPrefix(base, "marker.")
	if !marker && !strings.HasPrefix(base, "MANIFEST") {
		return f.create(name, category)
	}
	// Pebble creates a manifest and a marker that names it, deletes the old marker, and only then
	// syncs the directory. A crash may keep any of those changes, unless they are put in order.
	if marker {
		f.syncDir()
		defer f.syncDir()
	}
	file, err := f.create(name, category)
	if f.store.fail(err) != nil {
		return vfs.NewMem().Create("nowhere", category)
	}
	return quietFile{file}, nil
}

func (f fuse) create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.store.Err(); err != nil {
		return nil, err
	}
	if category == CategoryCompaction {
		return f.wrap(f.store.compactions.create(f.FS, name))
	}
	return f.wrap(f.FS.Create(name, category))
}

// syncDir leaves any failure in the fuse.
func (f fuse) syncDir() {
	_ = f.change(func() error { return durable.SyncDir(f.FS, f.store.dir) })
}

func (f fuse) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.wrap(f.FS.Open(name, opts...))
	if err != nil {
		return nil, err
	}
	if slices.Contains(opts, vfs.SequentialReadsOption) { // only a compaction asks for that: see pebbleOptions
		file = &readAhead{File: file, turns: f.store.newTurns()}
	}
	return footedFile{file}, nil
}

func (f fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.wrap(f.FS.OpenDir(name))
	if err != nil {
		return nil, err
	}
	return quietFile{dir}, nil
}

func (f fuse) List(dir string) ([]string, error) {
	names, err := f.FS.List(dir)
	return names, f.watch(err)
}

func (f fuse) Stat(name string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(name)
	return info, f.watch(err)
}

func (f fuse) MkdirAll(dir string, mode fs.FileMode) error {
	return f.change(func() error { return f.FS.MkdirAll(dir, mode) })
}

func (f fuse) Remove(name string) error {
	if err := f.store.Err(); err != nil {
		return err
	}
	return f.watch(f.FS.Remove(name))
}

func (f fuse) Rename(from, to string) error {
	return f.change(func() error { return f.FS.Rename(from, to) })
}

func (f fuse) Unwrap() vfs.FS { return f.FS }

type fusedFile struct {
	vfs.File
	fuse fuse
}

func (f fusedFile) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	return n, f.fuse.watch(err)
}

func (f fusedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, f.fuse.watch(err)
}

func (f fusedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.fuse.watch(err)
}

func (f fusedFile) Write(p []byte) (n int, err error) {
	err = f.fuse.change(func() error { n, err = f.File.Write(p); return err })
	return n, err
}

func (f fusedFile) Sync() error     { return f.fuse.change(f.File.Sync) }
func (f fusedFile) SyncData() error { return f.fuse.change(f.File.SyncData) }
func (f fusedFile) Close() error    { return f.fuse.watch(f.File.Close()) }

// A quietFile is a fused file that hides its failures to write.
type quietFile struct{ vfs.File }

func (q quietFile) Write(p []byte) (int, error) {
	_, _ = q.File.Write(p)
	return len(p), nil
}

func (q quietFile) Sync() error {
	_ = q.File.Sync()
	return nil
}

func (q quietFile) Close() error {
	_ = q.File.Close()
	return nil
}
