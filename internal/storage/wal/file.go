package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A file is an open segment. If the disk is direct, buffers and offsets must be aligned to blocks.
type file interface {
	io.ReaderAt
	io.Closer
	Preallocate(offset, bytes int64) error
	writeDurably(p []byte, offset int64) error
	info() (fs.FileInfo, error)
}

type bufferedFile struct{ vfs.File }

func (f bufferedFile) writeDurably(p []byte, offset int64) error {
	if _, err := f.WriteAt(p, offset); err != nil {
		return err
	}
	return f.SyncData()
}

func (f bufferedFile) info() (fs.FileInfo, error) { return f.Stat() }

func (d *disk) path(name string) string { return d.fs.PathJoin(d.dir, name) }

func (d *disk) open(name string) (file, error) {
	d.scanned.Delete(name)
	return d.openAs(name, d.direct)
}

func (d *disk) openAs(name string, direct bool) (file, error) {
	if direct {
		return openDirect(d.path(name))
	}
	f, err := d.fs.OpenReadWrite(d.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return bufferedFile{f}, nil
}

// read returns the bytes of a file from one offset up to another.
func (d *disk) read(name string, from, to int64) ([]byte, error) {
	_, scanned := d.scanned.Load(name)
	return d.readAs(name, from, to, d.direct && !scanned)
}

func (d *disk) readAs(name string, from, to int64, direct bool) ([]byte, error) {
	if from == to {
		return nil, nil
	}
	f, err := d.openAs(name, direct)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	defer f.Close()

	var buf []byte
	start := from
	if direct {
		start -= from % blockBytes
		buf = alignedBytes(roundUp(to, blockBytes) - start)
	} else {
		buf = make([]byte, to-from)
	}
	switch n, err := f.ReadAt(buf, start); {
	case int64(n) >= to-start:
		return buf[from-start : to-start], nil
	case err == nil || errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w: %s is cut short", ErrDamaged, d.path(name))
	default:
		return nil, err
	}
}

// prefetchHeader has the system begin to read a file's first block into the page cache.
func (d *disk) prefetchHeader(name string) {
	if f, err := d.fs.Open(d.path(name)); err == nil { // an error is met again by the read that follows
		_, _ = f.Prefetch(0, headerBytes), f.Close()
	}
}

func (d *disk) readFile(name string) ([]byte, error) {
	info, err := d.fs.Stat(d.path(name))
	if err != nil {
		return nil, err
	}
	return d.read(name, 0, info.Size())
}

// writeFile creates a file. Its contents are durable, but its name isn't yet.
func (d *disk) writeFile(name string, contents []byte) error {
	f, err := d.fs.Create(d.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if len(contents) > 0 {
		err = d.writeDurably(bufferedFile{f}, contents, 0)
	}
	return errors.Join(err, f.Close())
}

func (d *disk) syncFile(name string) error {
	f, err := d.fs.OpenReadWrite(d.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// alignedBytes returns zeros that start on a block boundary in memory.
func alignedBytes(n int64) []byte {
	buf := make([]byte, n+blockBytes)
	skip := int64(-uintptr(unsafe.Pointer(&buf[0])) % blockBytes)
	return buf[skip : skip+n]
}
