// Package disk is the real file system under a replica: it paces background writes, and holds the reserve of free space.
package disk

import (
	"bufio"
	"errors"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/process"
	"meridian/internal/storage/durable"
	"meridian/internal/storage/sst"
	"meridian/internal/storage/store"
)

const (
	// tableBufferBytes is how much of a table goes to the disk at a time. Pebble would make a system call for each
	// block of 4 KiB, and the kernel would queue megabytes ahead of the log's flushes.
	tableBufferBytes = sst.WriteBytes
	// A copy, whose rate follows the calls' waits, goes in larger pieces, and has two on their way. With one, the disk's latency would be
	// its limit. More gains nothing on a full disk, where a log's flush waits for all of it. See journal/tables-in-one-pass.md.
	copyPieceBytes    = 256 << 10
	copyInFlightBytes = 2 * copyPieceBytes

	// Tables share the disk with the log, whose every flush waits for whatever has been written before it.
	// So they go slowly, but in proportion to what has lately been checkpointed: they must keep up.
	checkpointFloor  = 96 << 20 // bytes a second
	checkpointFactor = 4
	compactionFloor  = 12 << 20
	compactionFactor = 4
	inflowMemory     = 10 * time.Second
	hurryMemory      = time.Second            // a disk that is low on space says so more often than this
	idleMemory       = 100 * time.Millisecond // and so does an idle replica

	uncongestedWait = time.Millisecond      // for a buffer to reach the disk
	longestWait     = 20 * time.Millisecond // that a writer yields for
)

// yield returns how many times as long as a writer has had to wait for the disk it then leaves the disk alone.
// Calls wait for checkpoints once the cache is full, a copy has a rate that follows their waits, and a compaction can be put off.
func (d *disk) yield(category vfs.DiskWriteCategory) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case category == store.CategoryCheckpoint || category == store.CategoryIngest:
		return 0
	case time.Now().Before(d.unpacedTo):
		return 2
	}
	return 16
}

// FS returns the real file system, on which the store's tables are written in the background's manner.
func FS() vfs.FS { return &disk{FS: &anchoredFS{FS: vfs.Default}} }

// In is FS for a folder that the caller keeps open. It works only while that folder's path leads to it.
func In(folder *os.File) (vfs.FS, error) {
	anchored := &anchoredFS{FS: vfs.Default}
	_, err := anchored.hold(folder)
	return &disk{FS: anchored}, err
}

type disk struct {
	vfs.FS
	reaper    reaper
	reclaimer reclaimer

	mu        sync.Mutex
	inflow    float64 // bytes a second that checkpoints have written
	inflowAt  time.Time
	unpacedTo time.Time
}

// Hurry implements diskspace.Hurrier: it frees what has been removed, and lifts the tables' pace for a moment.
func (d *disk) Hurry(dir string) {
	d.reaper.finish()
	d.reclaimer.reclaim(dir)
	d.liftPace(hurryMemory)
	process.Hurry()
}

// Idle implements diskspace.Hurrier. Tables still yield to other processes on a congested disk.
func (d *disk) Idle() { d.liftPace(idleMemory) }

func (d *disk) liftPace(span time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if until := time.Now().Add(span); until.After(d.unpacedTo) {
		d.unpacedTo = until
	}
}

// pace counts bytes that were written, and returns how long that should have taken.
func (d *disk) pace(category vfs.DiskWriteCategory, bytes int, now time.Time) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inflow, d.inflowAt = d.inflow*math.Exp(-now.Sub(d.inflowAt).Seconds()/inflowMemory.Seconds()), now
	rate := max(compactionFloor, compactionFactor*d.inflow)
	if category == store.CategoryCheckpoint {
		d.inflow += float64(bytes) / inflowMemory.Seconds()
		rate = checkpointFloor + checkpointFactor*d.inflow
	}
	if now.Before(d.unpacedTo) {
		return 0
	}
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

// isTable also covers the files that a store clears away as it opens. Freeing those at once can take many seconds.
func isTable(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".staged") || strings.HasSuffix(name, store.FetchedSuffix)
}

func (d *disk) Remove(name string) error {
	if (isTable(name) || strings.HasSuffix(name, store.IncrementSuffix) || strings.HasSuffix(name, store.HistorySuffix)) && durable.InPlace(d.FS) == nil && d.reaper.take(name) {
		return nil
	}
	return d.FS.Remove(name)
}

// Link is how Pebble ingests each table.
func (d *disk) Link(from, to string) error {
	process.GiveTurn()
	return d.FS.Link(from, to)
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == store.CategoryCheckpoint || category == store.CategoryIngest {
		process.GiveTurn() // a checkpoint or a landing may make hundreds of files
	}
	f, err := d.FS.Create(name, category)
	if err != nil || !isTable(name) {
		return f, err
	}
	if category == store.CategoryCompaction {
		process.RunInBackground() // Pebble starts a goroutine for each compaction
	}
	out := &trickle{file: f, yield: func() time.Duration { return d.yield(category) }, piece: tableBufferBytes, inFlight: tableBufferBytes}
	if category == store.CategoryIngest {
		out.piece, out.inFlight = copyPieceBytes, copyInFlightBytes
	}
	buffer := tableBuffers.Get().(*bufio.Writer)
	buffer.Reset(out)
	return &table{File: f, disk: d, category: category, out: out, buffer: buffer, pacedAt: time.Now()}, nil
}

var tableBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, tableBufferBytes) }}

// A table is a file that is written once, from start to end.
type table struct {
	vfs.File
	disk     *disk
	category vfs.DiskWriteCategory
	unpaced  int // bytes since pacedAt
	out      *trickle
	buffer   *bufio.Writer // before out
	pacedAt  time.Time
}

func (t *table) Write(p []byte) (n int, _ error) {
	if t.category != store.CategoryIngest && t.unpaced >= tableBufferBytes { // a copy has a rate of its own
		now := time.Now()
		time.Sleep(t.disk.pace(t.category, t.unpaced, now) - now.Sub(t.pacedAt))
		t.pacedAt, t.unpaced = time.Now(), 0
	}
	process.GiveTurn()
	t.unpaced += len(p)
	// Only whole buffers go to the file. A half-filled page might be written back twice, and on btrfs the second time needs
	// space that was never allocated.
	for chunk := range slices.Chunk(p, t.buffer.Size()) {
		write := t.buffer.Write
		// Only a copy skips the buffer. On a full ext4, writes from a caller's untouched memory sometimes lose the space that a checkpoint has allocated.
		if t.category == store.CategoryIngest && t.buffer.Buffered() == 0 && len(chunk) == t.buffer.Size() {
			write = t.out.Write
		}
		written, err := write(chunk)
		if n += written; err != nil {
			return n, err
		}
	}
	return n, nil
}

func (t *table) flushed(then func(vfs.File) error) error {
	if err := t.buffer.Flush(); err != nil {
		return err
	}
	return then(t.File)
}

func (t *table) Sync() error     { return t.flushed(syncFile) }
func (t *table) SyncData() error { return t.flushed(syncData) }

func (t *table) Close() error {
	if t.buffer == nil {
		return fs.ErrClosed
	}
	err := errors.Join(t.buffer.Flush(), t.File.Close())
	tableBuffers.Put(t.buffer)
	t.buffer = nil
	return err
}

// SyncTo has nothing to add to what the trickle does.
func (t *table) SyncTo(int64) (fullSync bool, err error) { return false, nil }

// A trickle keeps only so much of a file on its way to the disk, so a log's flush never queues behind more than that
// from each writer. If a piece must wait for room, the disk is congested, and the writer yields to the others.
type trickle struct {
	file             vfs.File
	yield            func() time.Duration
	piece, inFlight  int64
	written, started int64
}

func (t *trickle) Write(p []byte) (n int, err error) {
	n, err = t.file.Write(p)
	if t.written += int64(n); err != nil || t.written-t.started < t.piece {
		return n, err
	}
	if err := t.awaitRoom(); err != nil {
		return n, err
	}
	process.GiveTurn()
	from := t.started
	t.started = t.written
	return n, startWriteBack(t.file, from, t.written)
}

// awaitRoom comes after a piece is in memory, so the disk has worked on the earlier ones meanwhile.
func (t *trickle) awaitRoom() error {
	began := time.Now()
	if err := awaitWriteBack(t.file, t.started+t.piece-t.inFlight); err != nil {
		return err
	}
	if waited := time.Since(began); waited > uncongestedWait {
		time.Sleep(t.yield() * min(waited-uncongestedWait, longestWait))
	}
	return nil
}
