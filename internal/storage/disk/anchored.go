package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/process"
	"meridian/internal/storage/durable"
)

// An anchoredFS refuses all work once a folder that is in use has been displaced, as by a disk that is mounted late. A replica's
// open files would then be in one folder and its new ones in another, so that neither is whole. It would also overwrite
// the other folder's files, and take those that it misses there for damage.
//
// A folder is in use while a file in it is locked, as the log's and the store's are.
type anchoredFS struct {
	vfs.FS
	mu      sync.Mutex
	folders []*durable.Anchor // replaced, and never changed
}

// hold anchors an open folder until release is called.
func (a *anchoredFS) hold(folder *os.File) (release func(), err error) {
	info, err := folder.Stat()
	if err != nil {
		return nil, err
	}
	anchor := new(durable.NewAnchor(folder.Name(), info))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.folders = append(slices.Clip(a.folders), anchor)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.folders = slices.DeleteFunc(slices.Clone(a.folders), func(other *durable.Anchor) bool { return other == anchor })
	}, nil
}

// InPlace is for durable.InPlace.
func (a *anchoredFS) InPlace() error {
	a.mu.Lock()
	folders := a.folders
	a.mu.Unlock()
	for _, folder := range folders {
		if err := folder.Check(); err != nil {
			return err
		}
	}
	return nil
}

// guard checks first so that no other folder is changed, and afterwards so that no other folder's answer is believed.
func (a *anchoredFS) guard(do func() error) error {
	if err := a.InPlace(); err != nil {
		return err
	}
	err := do()
	return cmp.Or(a.InPlace(), err)
}

func guardOpening[T io.Closer](a *anchoredFS, open func() (T, error)) (none T, _ error) {
	if err := a.InPlace(); err != nil {
		return none, err
	}
	opened, err := open()
	displaced := a.InPlace()
	if displaced == nil {
		return opened, err
	} else if err == nil {
		_ = opened.Close() // nothing has been written
	}
	return none, displaced
}

func (a *anchoredFS) Unwrap() vfs.FS { return a.FS }

func (a *anchoredFS) Lock(name string) (io.Closer, error) {
	return guardOpening(a, func() (io.Closer, error) {
		folder, err := os.Open(filepath.Dir(name))
		if err != nil {
			return nil, err
		}
		l := &folderLock{folder: folder}
		if l.lock, err = a.FS.Lock(name); err != nil {
			return nil, errors.Join(err, folder.Close())
		}
		if l.release, err = a.hold(folder); err != nil {
			return nil, errors.Join(err, l.lock.Close(), folder.Close())
		}
		return l, nil
	})
}

type folderLock struct {
	lock    io.Closer
	folder  *os.File
	release func()
}

func (l *folderLock) Close() error {
	l.release()
	return errors.Join(l.lock.Close(), l.folder.Close())
}

func (a *anchoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := guardOpening(a, func() (vfs.File, error) { return a.FS.Create(name, category) })
	if err != nil || !strings.HasPrefix(filepath.Base(name), "MANIFEST") {
		return file, err
	}
	return manifest{file, name}, nil
}

// A manifest is the one file that a store keeps open and writes to. No checkpoint counts before its Sync has returned.
type manifest struct {
	vfs.File
	path string
}

// Sync lets calls go first, since Pebble works for a millisecond on each change, and its callers make dozens in a row. It holds no
// lock here that a reader needs.
func (m manifest) Sync() error {
	process.GiveTurn()
	defer process.GiveTurn()
	if err := syncFile(m.File); err != nil {
		return err
	}
	info, err := m.Stat()
	if err != nil {
		return err
	}
	return durable.NewAnchor(m.path, info).Check()
}

func (a *anchoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return guardOpening(a, func() (vfs.File, error) { return a.FS.Open(name, options...) })
}

func (a *anchoredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return guardOpening(a, func() (vfs.File, error) { return a.FS.OpenReadWrite(name, category, options...) })
}

func (a *anchoredFS) OpenDir(name string) (vfs.File, error) {
	dir, err := guardOpening(a, func() (vfs.File, error) { return a.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return folder{dir}, nil
}

type folder struct{ vfs.File }

func (f folder) Sync() error { return syncFile(f.File) }

func (a *anchoredFS) Link(from, to string) error {
	return a.guard(func() error { return a.FS.Link(from, to) })
}

func (a *anchoredFS) Rename(from, to string) error {
	return a.guard(func() error { return a.FS.Rename(from, to) })
}

func (a *anchoredFS) Remove(name string) error {
	return a.guard(func() error { return a.FS.Remove(name) })
}

func (a *anchoredFS) RemoveAll(name string) error {
	return a.guard(func() error { return a.FS.RemoveAll(name) })
}

func (a *anchoredFS) MkdirAll(dir string, mode fs.FileMode) error {
	return a.guard(func() error { return a.FS.MkdirAll(dir, mode) })
}

func (a *anchoredFS) List(dir string) (names []string, err error) {
	err = a.guard(func() error { names, err = a.FS.List(dir); return err })
	return names, err
}

func (a *anchoredFS) Stat(name string) (info vfs.FileInfo, err error) {
	err = a.guard(func() error { info, err = a.FS.Stat(name); return err })
	return info, err
}
