package localgrid

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
)

// A volume is a replica's bounded disk: a tmpfs that is mounted on its data folder. See Options.DiskBytes.
type volume struct {
	// filler stands for another program's files. It has no name, so wiping or copying the disk passes it by.
	filler *os.File
}

func (n *Node) mount() error {
	n.changes.Lock()
	defer n.changes.Unlock()
	if n.grid.options.DiskBytes == 0 || n.data == "" || n.volume != nil {
		return nil
	}
	if err := os.MkdirAll(n.data, 0o700); err != nil {
		return err
	}
	if err := n.grid.mountDisk(n); err != nil {
		return fmt.Errorf("mounting the disk of node %v: %w", n.ID, err)
	}
	filler, err := os.CreateTemp(n.data, "filler")
	if err != nil {
		return errors.Join(err, unmountVolume(n.data))
	}
	n.volume = &volume{filler}
	return os.Remove(filler.Name())
}

// mountDisk mounts a new disk on a replica's data folder, or a folder of the disk that it shares.
func (g *Grid) mountDisk(n *Node) error {
	if !g.options.SharedDisks || n.ID.Group == grid.Registry {
		return mountVolume(n.data, g.options.DiskBytes)
	}
	g.mounting.Lock()
	defer g.mounting.Unlock()
	disk := filepath.Join(g.Dir(), fmt.Sprintf("disk-%d", n.ID.Index))
	if !slices.Contains(g.sharedDisks, disk) {
		if err := errors.Join(os.MkdirAll(disk, 0o700), mountVolume(disk, g.options.DiskBytes)); err != nil {
			return err
		}
		g.sharedDisks = append(g.sharedDisks, disk)
	}
	folder, err := os.MkdirTemp(disk, "replica")
	if err != nil {
		return err
	}
	return bindFolder(folder, n.data)
}

func (n *Node) unmount() error {
	n.changes.Lock()
	defer n.changes.Unlock()
	v := n.volume
	if n.volume = nil; v == nil {
		return nil
	}
	return errors.Join(v.filler.Close(), unmountVolume(n.data))
}

// Unmount discards the bounded disks of a grid that has been stopped, so that its folder can be removed.
func (g *Grid) Unmount() error {
	err := each(g.Nodes(), (*Node).unmount)
	g.mounting.Lock()
	defer g.mounting.Unlock()
	for _, disk := range g.sharedDisks {
		err = errors.Join(err, unmountVolume(disk))
	}
	g.sharedDisks = nil
	return err
}

func (n *Node) withVolume(do func(*volume) error) error {
	n.changes.Lock()
	defer n.changes.Unlock()
	if n.volume == nil {
		return fmt.Errorf("node %v has no bounded disk", n.ID)
	}
	return do(n.volume)
}

// FreeBytes returns the free space of the file system that holds a replica's data, or 0 if that can't be told.
func (n *Node) FreeBytes() int64 {
	var stat syscall.Statfs_t
	if syscall.Statfs(n.data, &stat) != nil {
		return 0
	}
	return int64(stat.Bavail) * int64(stat.Bsize)
}

// FillDisk takes all but leave bytes of a bounded disk's free space, as another program would. It takes them
// once: what the replica frees afterwards is free until the next call.
func (n *Node) FillDisk(leave int64) error {
	return n.withVolume(func(v *volume) error {
		zeros := make([]byte, 1<<20)
		for excess := n.FreeBytes() - leave; excess > 0; excess = n.FreeBytes() - leave {
			_, err := v.filler.Write(zeros[:min(excess, int64(len(zeros)))])
			if err == nil && leave > 0 {
				err = syncVolume(v.filler) // until then btrfs reports the space as free
			}
			if diskspace.Full(err) {
				break
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// RefuseFiles has a bounded disk refuse new files and folders. Most file systems do when they are full, but on a
// tmpfs they take no space.
func (n *Node) RefuseFiles() error {
	return n.withVolume(func(*volume) error { return limitFiles(n.data, 0) })
}

// UnfillDisk gives back all that FillDisk has taken, and ends RefuseFiles.
func (n *Node) UnfillDisk() error {
	return n.withVolume(func(v *volume) error {
		_, err := v.filler.Seek(0, 0)
		return errors.Join(err, v.filler.Truncate(0), limitFiles(n.data, 1<<20))
	})
}

// ResizeDisk grows or shrinks a bounded disk. It can't be made smaller than what it holds.
func (n *Node) ResizeDisk(bytes int64) error {
	return n.withVolume(func(*volume) error { return resizeVolume(n.data, bytes) })
}
