package place

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"meridian/internal/identity/topology"
)

// A folder is a Place that only its owner can read. It is made by the first Put.
type folder struct {
	root     string
	unsynced sync.Map // has as keys the subfolders in which names are not durable yet
}

func (f *folder) String() string { return f.root }

// Writers is low, since a log on the same disk waits behind all that is being written.
func (*folder) Writers() int { return 4 }

// path keeps a name from a manifest inside the folder.
func (f *folder) path(name string) string { return filepath.Join(f.root, filepath.Clean("/"+name)) }

// Put leaves an object whose name ends in .partial if it is interrupted.
func (f *folder) Put(ctx context.Context, name string, data []byte) error {
	path := f.path(name)
	dir := filepath.Dir(path)
	if err := errors.Join(ctx.Err(), makeDir(dir)); err != nil {
		return err
	}
	if !nested(name) {
		if err := f.syncSubfolders(); err != nil {
			return err
		}
	}
	file, err := os.CreateTemp(dir, filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	if err = errors.Join(writeGently(file, data), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	} else if nested(name) {
		f.unsynced.Store(dir, nil)
		return nil
	}
	return topology.SyncFolder(dir)
}

func nested(name string) bool { return strings.Count(name, "/") > 1 }

func (f *folder) syncSubfolders() error {
	for dir := range f.unsynced.Range {
		f.unsynced.Delete(dir)
		if err := topology.SyncFolder(dir.(string)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// makeDir is os.MkdirAll, made durable.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return topology.SyncFolder(filepath.Dir(dir))
}

func (f *folder) Get(ctx context.Context, name string) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	file, err := os.Open(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer uncache(file)
	var data bytes.Buffer
	if info, err := file.Stat(); err == nil {
		data.Grow(int(info.Size()) + bytes.MinRead)
	}
	_, err = data.ReadFrom(file)
	return data.Bytes(), err
}

func (f *folder) List(_ context.Context, under string) (objects []Object, err error) {
	err = fs.WalkDir(os.DirFS(f.root), under, func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			if info, err = entry.Info(); err == nil {
				objects = append(objects, Object{name, info.Size(), info.ModTime()})
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	return inOrder(objects), err
}

// Delete also removes a subfolder that it has emptied. The top ones stay, since someone may be about to write there.
func (f *folder) Delete(_ context.Context, name string) error {
	dir := filepath.Dir(f.path(name))
	switch err := os.Remove(f.path(name)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case nested(name):
		_ = os.Remove(dir)
		return nil
	}
	return topology.SyncFolder(dir) // or a crash could bring back a manifest whose data has gone since
}
