// Package crashfs is a file system in memory whose power can be cut while it is in use.
package crashfs

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An FS is Pebble's crashable one, less a deadlock. Three of its operations take its lock against clones twice,
// and a clone that asks for the lock between the two waits for them while they wait for it.
type FS struct {
	*vfs.MemFS
	cloning sync.RWMutex
}

// New returns an empty one.
func New() *FS { return &FS{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns what a power cut would leave now.
func (fs *FS) CrashClone(cfg vfs.CrashCloneCfg) *FS {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return &FS{MemFS: fs.MemFS.CrashClone(cfg)}
}

// Link implements vfs.FS.
func (fs *FS) Link(oldName, newName string) error {
	fs.cloning.RLock()
	defer fs.cloning.RUnlock()
	return fs.MemFS.Link(oldName, newName)
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.cloning.RLock()
	defer fs.cloning.RUnlock()
	return fs.MemFS.ReuseForWrite(oldName, newName, category)
}

// Lock implements vfs.FS.
func (fs *FS) Lock(name string) (io.Closer, error) {
	fs.cloning.RLock()
	defer fs.cloning.RUnlock()
	return fs.MemFS.Lock(name)
}
