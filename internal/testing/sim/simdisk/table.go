package simdisk

import (
	"bytes"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tableFile passes its writes and its last sync on when it is closed. Pebble's files in memory copy all that they hold whenever they grow
// or are synced. Nobody reads a table that is still open, and after a crash it is removed.
type tableFile struct {
	vfs.File
	data   *bytes.Buffer
	synced int
}

var tableBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func newTableFile(file vfs.File) *tableFile {
	return &tableFile{File: file, data: tableBuffers.Get().(*bytes.Buffer)}
}

func (f *tableFile) Write(p []byte) (int, error) { return f.data.Write(p) }

func (f *tableFile) SyncData() error { return f.Sync() }

func (f *tableFile) Sync() error {
	f.synced = f.data.Len()
	return nil
}

func (f *tableFile) Close() error {
	write := func(p []byte) error { _, err := f.File.Write(p); return err }
	err := errors.Join(write(f.data.Next(f.synced)), f.File.Sync(), write(f.data.Bytes()), f.File.Close())
	f.data.Reset()
	tableBuffers.Put(f.data)
	f.data = nil
	return err
}
