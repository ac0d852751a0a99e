package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"meridian/internal/storage/durable"
)

const (
	flushesAtOnce = 16
	flushDepth    = 4 // of folders, which ends a loop of symbolic links
)

// Flush makes all that a folder holds outlast a power cut, apart from some paths in it. Whatever has copied files
// there may have left them in memory. It opens each file, and so ends any POSIX lock that this process has on one.
func Flush(dir string, except ...string) error {
	f := flusher{except: except}
	f.files.SetLimit(flushesAtOnce)
	err := f.folder(filepath.Clean(dir), flushDepth)
	if err = errors.Join(err, f.files.Wait()); err != nil {
		return err
	}
	return durable.SyncPath(vfs.Default, dir)
}

type flusher struct {
	except []string
	files  errgroup.Group
}

func (f *flusher) folder(dir string, depth int) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return flushAround(dir, err)
	}
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		if entry.Name() == "lost+found" || slices.Contains(f.except, path) {
			continue
		}
		switch info, failure := os.Stat(path); {
		case failure != nil:
			err = errors.Join(err, flushAround(path, failure))
		case info.IsDir() && depth > 0:
			err = errors.Join(err, f.folder(path, depth-1))
		case info.Mode().IsRegular():
			f.files.Go(func() error { return flushFile(path) })
		}
	}
	return errors.Join(err, flushFile(dir))
}

func flushFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return flushAround(path, err)
	}
	defer file.Close()
	if err := file.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) { // which have nothing to flush
		return err
	}
	return nil
}

// flushAround deals with a file that can't be opened. That must not keep its replica from healing, and it may open later.
func flushAround(path string, failure error) error {
	if errors.Is(failure, fs.ErrNotExist) {
		return nil
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return failure
	}
	defer dir.Close()
	return flushFileSystem(dir)
}
