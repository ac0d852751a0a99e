package simdisk

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/replica/datadir"
)

// A mount is one life's view of a disk.
type mount struct {
	vfs.FS
	disk *Disk
}

// List sorts, because the order of a map would make runs differ.
func (m mount) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	slices.Sort(names)
	return names, err
}

func (m mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := uint64(m.disk.space.left())
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: Capacity, UsedBytes: Capacity - free}, nil
}

func (m mount) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	if err == nil && (isTable(name) || strings.HasSuffix(name, ".staged")) {
		file = newTableFile(file)
	}
	return m.watch(name)(file, err)
}

func (m mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return m.watch(name)(m.FS.OpenReadWrite(name, category, opts...))
}

func (m mount) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return m.watch(to)(m.FS.ReuseForWrite(from, to, category))
}

func (m mount) OpenDir(name string) (vfs.File, error) { return m.watch(name)(m.FS.OpenDir(name)) }

// watch passes the syncs of the log's files and folder through BeforeSync.
func (m mount) watch(name string) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if m.PathBase(name) == datadir.ProbeFile { // a fault that waits for a sync is meant for the log's
			return file, err
		}
		if err == nil && strings.HasPrefix(name, logDir) {
			file = &logFile{File: file, mount: m}
		}
		if err == nil && m.charges(name) {
			file = &chargedFile{File: file, mount: m, name: name}
		}
		return file, err
	}
}

type logFile struct {
	vfs.File
	mount mount
	next  int64 // where a Write would go
}

// WriteAt prefers Write, since Pebble's WriteAt lengthens a file one byte at a time. The log itself uses neither Read nor Write.
func (f *logFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset != f.next {
		return f.File.WriteAt(p, offset)
	}
	f.next += int64(len(p))
	return f.File.Write(p)
}

func (f *logFile) SyncData() error { return f.Sync() }

func (f *logFile) Sync() error {
	if d := f.mount.disk; d.BeforeSync != nil && f.mount.FS == vfs.FS(d.files) {
		if err := d.BeforeSync(); err != nil {
			return err
		}
	}
	return f.File.Sync()
}
