package localgrid

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// Wipe kills a replica and empties its disk. Restart brings it back.
func (n *Node) Wipe() error {
	n.changes.Lock()
	defer n.changes.Unlock()
	if err := n.end(syscall.SIGKILL); err != nil {
		return err
	}
	return n.emptyDisk()
}

// emptyDisk removes the data folder. A bounded disk's is a mount point, and only its contents go.
func (n *Node) emptyDisk() error {
	if err := os.RemoveAll(n.data); n.volume == nil || !errors.Is(err, syscall.EBUSY) {
		return err
	}
	return nil
}

func (n *Node) copyDir() string { return n.folder.Path("disk-copy") }

// CopyDisk keeps a copy of a replica's disk, as a kill at this moment would leave it, for Rewind. The
// replica is paused meanwhile.
func (n *Node) CopyDisk() (err error) {
	n.changes.Lock()
	defer n.changes.Unlock()
	if err := os.RemoveAll(n.copyDir()); err != nil {
		return err
	}
	n.mu.Lock()
	pid, paused := n.pid(), n.paused
	n.mu.Unlock()
	if pid > 0 {
		if !paused {
			defer func() { err = errors.Join(err, n.Resume()) }()
		}
		if err := n.Pause(); err != nil {
			return err
		}
	}
	return copyTree(n.data, n.copyDir())
}

// DropCopy frees what CopyDisk has kept.
func (n *Node) DropCopy() error { return os.RemoveAll(n.copyDir()) }

// Rewind kills a replica and puts back the disk that CopyDisk last kept, so that nothing shows it to be old. Restart brings it back.
func (n *Node) Rewind() error { return n.rewind(n.ForgetLaterLogs) }

// RewindData is Rewind, but the node's folder goes on knowing of later logs.
func (n *Node) RewindData() error { return n.rewind(func() error { return nil }) }

func (n *Node) rewind(rewindFolder func() error) error {
	n.changes.Lock()
	defer n.changes.Unlock()
	if _, err := os.Stat(n.copyDir()); err != nil {
		return fmt.Errorf("node %v has no older disk to go back to: %w", n.ID, err)
	}
	if err := errors.Join(n.end(syscall.SIGKILL), n.emptyDisk(), rewindFolder()); err != nil {
		return err
	}
	return copyTree(n.copyDir(), n.data)
}

// ForgetLaterLogs leaves the replica no way to tell that its disk is old, as when a whole machine's snapshot is restored.
func (n *Node) ForgetLaterLogs() error {
	entries, err := os.ReadDir(string(n.folder))
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), wal.SerialPrefix) {
			err = errors.Join(err, os.Remove(n.folder.Path(entry.Name())))
		}
	}
	return err
}

// copyTree copies a disk. Tables, which are most of it, are written once, so a link does for a copy. One
// that was still being written is in no manifest of the copy, and is dropped when that is opened.
func copyTree(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(to, path[len(from):])
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		if ext := filepath.Ext(path); (ext == ".sst" || ext == ".blob" || ext == store.HistorySuffix) && os.Link(path, target) == nil {
			return nil
		}
		return copyFile(path, target, 0o600)
	})
}

func copyFile(from, to string, mode fs.FileMode) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}

// DiskBytes returns the space that a replica's data takes up.
func (n *Node) DiskBytes() (total int64) {
	// Files come and go while they are counted, so an error only means that there is nothing to add.
	_ = filepath.Walk(n.data, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return total
}

// DiskBytes returns the space that all replicas' data takes up.
func (g *Grid) DiskBytes() (total int64) {
	for _, n := range g.Nodes() {
		total += n.DiskBytes()
	}
	return total
}
