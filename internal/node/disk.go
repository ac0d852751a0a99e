package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"meridian/internal/identity/topology"
	"meridian/internal/replica"
	"meridian/internal/storage/disk"
)

// Found makes the first disk of a new group's replica. It works once for each folder: a replica that has
// lost its disk must fill an empty one from its group, and would otherwise claim that nothing had happened.
func Found(folder topology.Folder, config *topology.Config) error {
	permit := folder.Path(topology.FounderFile)
	if !exists(permit) {
		return fmt.Errorf("node %v is no founder, or has been founded already: just run it, and it catches up from its group", config.ID())
	}
	data, err := lockData(folder.Path(config.Data))
	if err != nil {
		return err
	}
	defer data.Close()
	if !isEmpty(data.Name()) {
		return fmt.Errorf("%s is not empty: a replica is founded on an empty folder", data.Name())
	}
	marks, err := newMarks(folder, config)
	if err != nil {
		return err
	}
	if err := marks.claim(); err != nil {
		return err
	}
	if err := format(folder, config); err != nil {
		return err
	}
	if err := marks.write(marks.folders()...); err != nil {
		return err
	}
	return errors.Join(topology.RemoveFile(permit), os.RemoveAll(folder.Path(restoredFolder)))
}

// spendPermit makes sure that a replica which takes part in its group can't be founded afterwards.
func spendPermit(folder topology.Folder, data string) error {
	permit := folder.Path(topology.FounderFile)
	switch {
	case !exists(permit):
		return nil
	case isEmpty(data):
		return fmt.Errorf("this replica has no disk yet: if its group is new, run `meridian node --init %s` once; if it has ever run, delete %s", folder, permit)
	}
	return topology.RemoveFile(permit)
}

// lockData claims a replica's data folder until the result is closed. The lock is on the folder itself,
// so it adds no file to what the replica keeps.
func lockData(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		dir.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("another process is using the data in %s: stop it, or give this node a folder of its own", path)
		}
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return dir, nil
}

// reserveDir, in a replica's data folder, holds the space that it has set aside.
const reserveDir = "reserve"

// sharesDisk reports whether a replica is one of a whole grid on one machine, and has no disk mounted for it.
// Such replicas hold no reserves, which for hundreds of them would fill the disk.
func sharesDisk(config *topology.Config, data string) bool {
	self, _ := config.Grid.Find(config.ID())
	address, err := netip.ParseAddrPort(self.Address)
	if err != nil || !address.Addr().IsLoopback() {
		return false
	}
	var folder, parent syscall.Stat_t
	return syscall.Stat(data, &folder) != nil || syscall.Stat(filepath.Dir(data), &parent) != nil || folder.Dev == parent.Dev
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func isEmpty(dir string) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" && !isMark(e.Name()) })
}

func replicaConfig(folder topology.Folder, config *topology.Config) replica.Config {
	t, given := replica.DefaultTuning(), config.Tuning
	t.CacheBytes = cmp.Or(given.CacheBytes, t.CacheBytes)
	t.BlockCacheBytes = cmp.Or(given.BlockCacheBytes, t.BlockCacheBytes)
	t.CheckpointBytes = cmp.Or(given.CheckpointBytes, t.CheckpointBytes)
	t.KeepLogBytes = cmp.Or(given.KeepLogBytes, t.KeepLogBytes)
	t.CopyBytesPerSecond = cmp.Or(given.CopyBytesPerSecond, t.CopyBytesPerSecond)
	return replica.Config{
		Self: config.ID(), Replicas: config.Grid.Replicas, OldDisks: config.Grid.OldDisks,
		Zone: strings.ToLower(config.Zone), Preferred: config.Zone != "" && strings.EqualFold(config.Zone, config.LeaderZone),
		FS: disk.FS(), Dir: folder.Path(config.Data), Log: slog.New(slog.DiscardHandler), Tuning: t,
	}
}
