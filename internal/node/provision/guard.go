package provision

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// AsideFolder, in a grid's folder, keeps whatever was in the way of a new folder. Only an operator empties it.
const AsideFolder = "set-aside"

// Lock keeps other programs from changing the grid in dir, until unlock is called. It comes before Create,
// Open or Reload: a plan that was read earlier may be old.
func Lock(dir string) (unlock func(), err error) {
	folder, err := os.Open(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil, errNoGrid(dir)
	} else if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("another program is starting or changing the grid in %s: try again when it has finished", dir)
		}
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	return func() {
		// Closing alone would leave the lock with a child that is just being started.
		_ = syscall.Flock(int(folder.Fd()), syscall.LOCK_UN)
		folder.Close()
	}, nil
}

// checkVacant refuses a folder that is a node's, or holds nodes, whatever their names: they are another grid's.
func (p *Plan) checkVacant() error {
	if _, err := os.Stat(filepath.Join(p.dir, topology.ConfigFile)); err == nil {
		return fmt.Errorf("%s is the folder of a node", p.dir)
	}
	entries, err := os.ReadDir(filepath.Join(p.dir, nodesFolder))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, e := range entries {
		if err := checkUnused(topology.Folder(filepath.Join(p.dir, nodesFolder, e.Name()))); err != nil {
			return err
		}
	}
	return p.checkFree(p.Grid.Members)
}

// checkFree refuses to put new nodes where others are, or have left their data.
func (p *Plan) checkFree(members []topology.Member) error {
	for _, m := range members {
		if err := errors.Join(checkUnused(p.Folder(m.ID())), checkNoData(p.dataBeside(m.ID()))); err != nil {
			return err
		}
	}
	return nil
}

// checkUnused accepts only what an interrupted command leaves: a folder that has never run, and has no disk.
func checkUnused(folder topology.Folder) error {
	if err := checkIdle(folder); err != nil {
		return err
	}
	if _, err := os.Stat(folder.Path(topology.LockFile)); err == nil {
		return fmt.Errorf("%s holds a node that has run", folder)
	}
	data := "data"
	if config, err := folder.Config(); err == nil && config.Data != "" {
		data = config.Data
	}
	return checkNoData(folder.Path(data))
}

func checkIdle(folder topology.Folder) error {
	if pid, _ := folder.Holder(); pid != 0 {
		return fmt.Errorf("process %d is running from %s", pid, folder)
	}
	return nil
}

func checkNoData(path string) error {
	if holdsAnything(path) {
		return fmt.Errorf("%s holds a replica's data", path)
	}
	return nil
}

// holdsAnything takes a folder that it can't read to be full.
func holdsAnything(path string) bool {
	entries, err := os.ReadDir(path)
	if err != nil {
		return !errors.Is(err, os.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
	}
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" })
}

// dataBeside returns a replica's data folder if that is in the grid's, as on a local grid, and otherwise "".
func (p *Plan) dataBeside(id grid.NodeID) string {
	inside := filepath.Join(nodesFolder, topology.FolderName(id), p.Data, topology.FolderName(id))
	if p.Data == "" || filepath.IsAbs(p.Data) || !filepath.IsLocal(inside) {
		return ""
	}
	return filepath.Join(p.dir, inside)
}

// SetDataAside empties the place of a local replica's data, and destroys nothing.
func (p *Plan) SetDataAside(id grid.NodeID) error { return p.setAside(p.dataBeside(id)) }

// setAside moves files and folders of the grid's to the same paths under a new folder in AsideFolder.
func (p *Plan) setAside(paths ...string) error {
	var aside string
	for _, path := range paths {
		if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || err == nil && info.IsDir() && !holdsAnything(path) {
			continue
		}
		name, err := filepath.Rel(p.dir, path)
		if err == nil && aside == "" {
			if err = os.MkdirAll(filepath.Join(p.dir, AsideFolder), 0o700); err == nil {
				aside, err = os.MkdirTemp(filepath.Join(p.dir, AsideFolder), time.Now().UTC().Format("20060102-150405-"))
			}
		}
		if err == nil {
			target := filepath.Join(aside, name)
			err = errors.Join(os.MkdirAll(filepath.Dir(target), 0o700), os.Rename(path, target))
		}
		if err != nil {
			return fmt.Errorf("setting %s aside: %w", path, err)
		}
	}
	return nil
}
