package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/datadir"
	"meridian/internal/storage/disk"
)

// A node whose folder is read-only, as in a container, makes a home in the folder for its data, and runs from that. The home
// has all that a node writes, and no key. It is named for the node's generation, so a replacement never takes its predecessor's.
// See journal/read-only-folders.md.

const (
	homeInfix = "-generation-"
	homeData  = "data" // as in a folder that was provisioned with its first disk
)

// Home returns the folder that a node is to run from, which is usually its own. If it isn't, it changes the configuration to suit.
func Home(folder topology.Folder, config *topology.Config) (topology.Folder, error) {
	home, err := findHome(folder, config)
	if err != nil || home == folder {
		return folder, err
	}
	if !exists(string(home)) {
		err = makeHome(folder, home, func(string) error { return nil })
	}
	return home, err
}

// Init is Found for any node's folder. A read-only one can't give up its permit, or its first disk. So only Init takes those to a home.
func Init(folder topology.Folder, config *topology.Config) error {
	home, err := findHome(folder, config)
	switch {
	case err != nil:
		return err
	case home == folder || exists(home.Path(topology.FounderFile)): // the last run was interrupted
		return Found(home, config)
	case exists(string(home)):
		return fmt.Errorf("node %v has been founded or started already: just run it. Only if its group has never served, delete %s, and run this again", config.ID(), home)
	case exists(folder.Path(topology.LockFile)):
		return fmt.Errorf("node %v has run from %s: just run it, and it catches up from its group", config.ID(), folder)
	case exists(folder.Path(homeData)):
		return makeHome(folder, home, func(dir string) error { return copyInto(dir, folder, homeData) })
	case !exists(folder.Path(topology.FounderFile)):
		return Found(home, config) // which says why not
	}
	err = makeHome(folder, home, func(dir string) error {
		if restored := config.Credentials.Path(topology.RestoredFolder); exists(restored) { // it may be large, and a founding copies it
			if err := os.Symlink(restored, filepath.Join(dir, topology.RestoredFolder)); err != nil {
				return err
			}
		}
		return copyInto(dir, folder, topology.FounderFile)
	})
	if err != nil {
		return err
	}
	return Found(home, config)
}

// findHome goes by what the data's folder holds already, and only then by whether the node's is read-only. So a node
// doesn't leave its data behind when a folder's rights change, or when a failing disk turns read-only.
func findHome(folder topology.Folder, config *topology.Config) (topology.Folder, error) {
	own, ownErr := filepath.Abs(string(folder))
	volume, volumeErr := filepath.Abs(folder.Path(config.Data))
	if err := errors.Join(ownErr, volumeErr); err != nil {
		return "", err
	}
	if inside, _ := filepath.Rel(own, volume); filepath.IsLocal(inside) {
		if isReadOnly(folder) && !exists(folder.Path(topology.LockFile)) { // one that has run from it tries to go on
			return "", fmt.Errorf("%s is read-only: name a folder outside it with --data, for all that the node writes", folder)
		}
		return folder, nil
	}
	entries, _ := os.ReadDir(volume)
	hasHome := slices.ContainsFunc(entries, func(e os.DirEntry) bool { return strings.Contains(e.Name(), homeInfix) })
	hasData := slices.ContainsFunc(entries, func(e os.DirEntry) bool { return isMark(e.Name()) || slices.Contains(datadir.Folders, e.Name()) })
	if !hasHome && (hasData || !isReadOnly(folder)) {
		return folder, nil
	}
	name, err := gridName(folder, config)
	if err != nil {
		return "", err
	}
	self, _ := config.Grid.Find(config.ID())
	home := topology.Folder(filepath.Join(volume, fmt.Sprint(topology.FolderName(config.ID()), homeInfix, self.Generation, "-of-", name)))
	if config.Credentials, config.Data = topology.Folder(own), home.Path(homeData); config.ID().Group == grid.Gateways {
		config.Data = ""
	}
	return home, nil
}

// isReadOnly heeds a folder's mode even for root, whom that doesn't bind.
func isReadOnly(folder topology.Folder) bool {
	const mayWrite = 2
	info, err := os.Stat(string(folder))
	return err == nil && (info.Mode().Perm()&0o222 == 0 || syscall.Access(string(folder), mayWrite) != nil)
}

// makeHome makes all of one or nothing, with what the node has been told at its provisioning, and what furnish adds.
func makeHome(folder, home topology.Folder, furnish func(dir string) error) error {
	volume, err := lockData(filepath.Dir(string(home)))
	if err != nil {
		return err
	}
	defer volume.Close()
	partial := string(home) + ".partial"
	if err := errors.Join(os.RemoveAll(partial), os.Mkdir(partial, 0o700)); err != nil {
		return err
	}
	for _, name := range []string{topology.PeersFile, topology.RetiredGroupsFile, topology.RetiredFile, program.StoreFolder} {
		if err := copyInto(partial, folder, name); err != nil {
			return err
		}
	}
	if err := furnish(partial); err != nil {
		return err
	}
	if err := disk.Flush(partial, filepath.Join(partial, topology.RestoredFolder)); err != nil {
		return err
	}
	return errors.Join(topology.Rename(partial, string(home)), topology.SyncFolder(filepath.Dir(volume.Name())))
}

// copyInto copies one of a node's files or folders, if it has that. The copy can be written.
func copyInto(dir string, folder topology.Folder, name string) error {
	switch info, err := os.Stat(folder.Path(name)); {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return os.CopyFS(filepath.Join(dir, name), os.DirFS(folder.Path(name)))
	}
	data, err := os.ReadFile(folder.Path(name))
	if err != nil {
		return err
	}
	return topology.WriteFile(filepath.Join(dir, name), data)
}
