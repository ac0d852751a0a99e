package node

import (
	"cmp"
	"context"
	"crypto/rand"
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
	"meridian/internal/replica/datadir"
	"meridian/internal/storage/disk"
	"meridian/internal/storage/diskspace"
)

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

func mountsOf(data string) diskspace.Mounts {
	ifApart := func(name string) string {
		if path := filepath.Join(data, name); disk.Apart(data, path) {
			return path
		}
		return ""
	}
	return diskspace.Mounts{Log: ifApart(datadir.Log), State: ifApart(datadir.State)}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// lostAndFound is in the root of a new file system.
const lostAndFound = "lost+found"

// isEmpty reports whether a folder holds no data. It may have marks, and empty mounts for a replica's folders.
func isEmpty(dir string) bool {
	entries, err := os.ReadDir(dir)
	return err == nil && !slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		if slices.Contains(datadir.Folders, e.Name()) {
			return !isEmpty(filepath.Join(dir, e.Name()))
		}
		return e.Name() != lostAndFound && !isMark(e.Name())
	})
}

// emptyFolder durably removes what is in a folder, if there is one. The folder itself may be a mount or a link, so it stays.
func emptyFolder(dir string) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if entry.Name() != lostAndFound {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
		}
	}
	return errors.Join(err, topology.SyncFolder(dir))
}

func replicaConfig(folder topology.Folder, config *topology.Config) replica.Config {
	t, given := replica.DefaultTuning(), config.Tuning
	t.CacheBytes = cmp.Or(given.CacheBytes, t.CacheBytes)
	t.BlockCacheBytes = cmp.Or(given.BlockCacheBytes, t.BlockCacheBytes)
	t.CheckpointBytes = cmp.Or(given.CheckpointBytes, t.CheckpointBytes)
	t.KeepLogBytes = cmp.Or(given.KeepLogBytes, t.KeepLogBytes)
	t.HistoryBytes = t.KeepLogBytes
	t.CopyBytesPerSecond = cmp.Or(given.CopyBytesPerSecond, t.CopyBytesPerSecond)
	return replica.Config{
		Self: config.ID(), Replicas: config.Replicas(), OldDisks: config.Grid.OldDisksOf(config.Node.Group),
		Zone: strings.ToLower(config.Zone), LeaderZone: strings.ToLower(config.LeaderZone), Preferred: config.Zone != "" && strings.EqualFold(config.Zone, config.LeaderZone),
		FS: disk.FS(), Dir: folder.Path(config.Data), Log: slog.New(slog.DiscardHandler), Tuning: t, Secret: []byte(rand.Text()),
	}
}

// flush comes before a node relies on a folder, which may just have been copied to its machine, and be only in memory.
func (n *node) flush(ctx context.Context, dir string, except ...string) error {
	except = append(except, topology.LockFile, topology.LogFile, n.config.Cache)
	for i, name := range except {
		except[i] = filepath.Clean(n.folder.Path(name))
	}
	return n.whenSpace(ctx, func() error { return disk.Flush(dir, except...) })
}
