package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"meridian/internal/identity/topology"
)

// writeWhole leaves at path either what was there, or all that write wrote, synced. It writes through a link.
// Of writers that overlap, only the first to finish succeeds: another might put older contents in its place.
func writeWhole(path string, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
			return fmt.Errorf("%s is neither a plain file nor a link to one", path)
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+partialInfix)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	if err := write(f); err != nil {
		return err
	}
	if err := f.Sync(); err != nil {
		return err
	}
	defer awaitTurn(filepath.Dir(path))()
	if _, err := os.Stat(f.Name()); err == nil {
		removePartials(path, filepath.Base(f.Name()))
	}
	if err := os.Rename(f.Name(), path); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("nothing was saved, since another command was writing %s too", path)
	} else if err != nil {
		return err
	}
	return topology.SyncFolder(filepath.Dir(path))
}

const partialInfix = ".partial-"

// removePartials removes the unfinished files of a path's other writers. Unlike a lock, that isn't held up by one that is paused.
// It passes over those that it may not remove, such as another user's leftovers.
func removePartials(path, own string) {
	entries, _ := os.ReadDir(filepath.Dir(path))
	for _, e := range entries {
		number, partial := strings.CutPrefix(e.Name(), filepath.Base(path)+partialInfix)
		if _, err := strconv.ParseUint(number, 10, 64); partial && err == nil && e.Name() != own {
			os.Remove(filepath.Join(filepath.Dir(path), e.Name()))
		}
	}
}

// awaitTurn keeps two writers that finish together from removing each other's files. Nothing worse comes of going on without it.
func awaitTurn(dir string) (end func() error) {
	folder, err := os.Open(dir)
	for began := time.Now(); err == nil && time.Since(began) < 2*time.Second; time.Sleep(10 * time.Millisecond) {
		if syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != syscall.EWOULDBLOCK {
			break
		}
	}
	return folder.Close
}
