package process

import (
	"bufio"
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	tableBufferBytes = 128 << 10 // Pebble would make a system call for each block of 4 KiB
	// A table's writer rests after it has worked for this long. Go lets a goroutine keep its processor for
	// 10 ms, and looks at the network only when one is free: on one or two cores, each hop of each call would
	// wait that long while a checkpoint or a compaction runs.
	tableStint = 500 * time.Microsecond
	tableRest  = 100 * time.Microsecond
)

// Disk returns the real file system, on which the store's tables are written in the background's manner.
func Disk() vfs.FS { return disk{vfs.Default} }

type disk struct{ vfs.FS }

func (d disk) Unwrap() vfs.FS { return d.FS }

func (d disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") && !strings.HasSuffix(name, ".staged") {
		return f, err
	}
	return &table{File: f, buffer: bufio.NewWriterSize(f, tableBufferBytes), restedAt: time.Now()}, nil
}

// A table is a file that is written once, from start to end.
type table struct {
	vfs.File
	buffer              *bufio.Writer
	restedAt, writtenAt time.Time
}

func (t *table) Write(p []byte) (int, error) {
	switch now := time.Now(); {
	case now.Sub(t.writtenAt) > 4*tableStint: // it has been waiting for something else
		t.restedAt = now
	case now.Sub(t.restedAt) > tableStint:
		time.Sleep(tableRest)
		t.restedAt = time.Now()
	}
	n, err := t.buffer.Write(p)
	t.writtenAt = time.Now()
	return n, err
}

func (t *table) flushed(then func() error) error {
	if err := t.buffer.Flush(); err != nil {
		return err
	}
	return then()
}

func (t *table) Sync() error     { return t.flushed(t.File.Sync) }
func (t *table) SyncData() error { return t.flushed(t.File.SyncData) }
func (t *table) Close() error    { return errors.Join(t.buffer.Flush(), t.File.Close()) }

func (t *table) SyncTo(length int64) (fullSync bool, err error) {
	if err := t.buffer.Flush(); err != nil {
		return false, err
	}
	return t.File.SyncTo(length)
}
