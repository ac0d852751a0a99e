package store

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A fuse is the file system as Pebble sees it. Once the store has failed, it refuses every change,
// so the disk stays as a crash at that moment would have left it. Pebble gets the same safety by
// ending the process; with the fuse it can be made to carry on until it is closed.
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
	return f.watch(do())
}

func (f fuse) wrap(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, f.watch(err)
	}
	return fusedFile{file, f}, nil
}

func (f fuse) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.store.Err(); err != nil {
		return nil, err
	}
	return f.wrap(f.FS.Create(name, category))
}

func (f fuse) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return f.wrap(f.FS.Open(name, opts...))
}

func (f fuse) OpenDir(name string) (vfs.File, error) {
	dir, err := f.wrap(f.FS.OpenDir(name))
	if err != nil {
		return nil, err
	}
	return fusedDir{dir}, nil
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
	return f.change(func() error { return f.FS.Remove(name) })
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

type fusedDir struct{ vfs.File }

// Sync hides its failure, which would make Pebble panic. The fuse has blown by then, so nothing
// can be built on the lie, and the store checks the fuse before it reports any write as done.
func (d fusedDir) Sync() error {
	_ = d.File.Sync()
	return nil
}
