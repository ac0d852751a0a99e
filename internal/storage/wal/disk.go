package wal

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/durable"
)

const (
	defaultSegmentBytes = 4 << 20
	segmentPattern      = "%08d.segment"

	// foundingFile is the number of a founding's one segment. No other frame is ever written under that name, so the
	// founding disk replaces nothing that is needed if it is copied to its machine again.
	foundingFile = 1

	// Truncation frees segments in bursts. Prepare deletes those beyond keptSpares; if it isn't
	// being called, Flush deletes those beyond maxSpares.
	keptSpares = 32
	maxSpares  = 96

	// keptBufferBytes bounds the write buffer that is kept between flushes.
	keptBufferBytes = 4 << 20
	// zeroFillBytes is written at a time, so that preparing a spare never holds up a flush for long.
	zeroFillBytes = 256 << 10
)

// A Batch is one frame that has been laid out but not yet written.
type Batch struct {
	disk         *disk
	header       header
	entries      []Entry
	segment      *segment
	oldest       *segment // of the log
	offset, size int64
	released     []*segment
	renewal      renewal
}

// Flush makes the batch durable. Batches must be flushed one at a time, in the order they were
// taken. After an error nobody knows what the disk holds, so every later flush fails too.
func (b *Batch) Flush() error {
	d := b.disk
	if d.failure == nil {
		if err := d.write(b); err != nil {
			d.failure = fmt.Errorf("flushing the log: %w", err)
		}
	}
	return d.failure
}

// A disk is the log's directory.
type disk struct {
	fs           vfs.FS
	space        *diskspace.Space // or nil
	dir          string
	lock         io.Closer
	secret       uint64
	real         bool // it is not simulated
	direct       bool
	alignment    int64
	segmentBytes int64

	flushed atomic.Uint64 // the number of the last durable frame

	place placement

	// scanned names the files that were read at the start and have not been written since. They are read through
	// the page cache, so that a replay finds there what the scan has just read.
	scanned sync.Map

	// The log lane's own.
	tail    file
	buffer  []byte
	last    header // of the last durable frame
	link    uint32 // for the next frame
	failure error
	lineage lineage

	mu       sync.Mutex
	spares   []string // durably named files that hold nothing needed
	unwanted []string // like spares, but of the wrong size
	keep     int      // spares
	lastFile uint64
}

func (d *disk) write(b *Batch) error {
	if b.header.Number != d.flushed.Load()+1 {
		return fmt.Errorf("frame %d is out of turn", b.header.Number)
	}
	if err := d.renew(b.renewal); err != nil {
		return err
	}
	if b.offset == 0 {
		if err := d.begin(b.segment); err != nil {
			return err
		}
	}
	buf := d.buffer
	if int64(len(buf)) < b.size {
		if buf = alignedBytes(b.size + b.size/4); len(buf) <= keptBufferBytes {
			d.buffer = buf
		}
	}
	b.header.Link, b.header.OldestSeal = d.link, uint64(b.oldest.seal)
	written := encodeFrame(buf[:b.size], d.secret, b.header, b.entries)
	if err := d.writeDurably(d.tail, buf[:b.size], b.offset); err != nil {
		return err
	}
	if err := d.checkPlace(); err != nil {
		return err
	}
	if b.offset == 0 {
		b.segment.seal = written.Seal
	}
	d.last, d.link = written, written.Seal
	d.flushed.Store(b.header.Number)
	if len(b.released) == 0 {
		return nil
	}
	for _, s := range b.released {
		d.release(s.name, s.size <= d.segmentBytes)
	}
	return d.deleteSurplus(maxSpares)
}

// writeDurably repeats the whole write if the disk was full, as nobody knows how much of it has been kept.
func (d *disk) writeDurably(f file, p []byte, offset int64) error {
	if d.space == nil {
		return f.writeDurably(p, offset)
	}
	if err := d.space.Allocate(f, offset, int64(len(p))); err != nil {
		return err
	}
	return d.space.Write(int64(len(p)), func() error { return f.writeDurably(p, offset) })
}

// begin gives a segment its file: a spare if there is one, or else an empty file that grows.
func (d *disk) begin(s *segment) (err error) {
	if err := d.closeTail(); err != nil {
		return err
	}
	if s.name = d.takeSpare(); s.name == "" {
		if s.name, err = d.create(0); err != nil {
			return err
		}
	}
	tail, err := d.open(s.name)
	if err != nil {
		return err
	}
	d.tail = tail
	return d.anchorTail(s.name)
}

// create makes a durable file of zeros. Blocks that have really been written, unlike ones that are
// only reserved, can later be overwritten with no change to the file system's own records.
func (d *disk) create(size int64) (name string, err error) {
	d.mu.Lock()
	d.lastFile++
	name = fmt.Sprintf(segmentPattern, d.lastFile)
	d.mu.Unlock()

	if err := d.writeFile(name, nil); err != nil {
		return "", err
	}
	if size > 0 {
		if err := d.zeroFill(name, size); err != nil {
			return "", errors.Join(err, d.fs.Remove(d.path(name)))
		}
	}
	return name, durable.SyncDir(d.fs, d.dir)
}

func (d *disk) zeroFill(name string, size int64) error {
	f, err := d.open(name)
	if err != nil {
		return err
	}
	zeros := alignedBytes(min(size, zeroFillBytes))
	for offset := int64(0); offset < size && err == nil; offset += zeroFillBytes {
		err = d.writeDurably(f, zeros[:min(size-offset, zeroFillBytes)], offset)
	}
	return errors.Join(err, f.Close())
}

func (d *disk) takeSpare() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return pop(&d.spares)
}

func (d *disk) release(name string, reusable bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if reusable && name != fmt.Sprintf(segmentPattern, foundingFile) {
		d.spares = append(d.spares, name)
	} else {
		d.unwanted = append(d.unwanted, name)
	}
}

func (d *disk) needsSpare() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.spares) == 0 || len(d.spares) > d.keep || len(d.unwanted) > 0
}

func (d *disk) prepare() error {
	d.mu.Lock()
	keep := d.keep
	d.mu.Unlock()
	if err := d.deleteSurplus(keep); err != nil {
		return fmt.Errorf("deleting a log segment: %w", err)
	}
	d.mu.Lock()
	ready := len(d.spares) > 0
	d.mu.Unlock()
	if ready {
		return nil
	}
	if d.space != nil && d.space.Usage().Spare(diskspace.LogBacklog) < d.segmentBytes {
		return diskspace.ErrNoSpace // a spare only saves time, so it must not take what a checkpoint may need
	}
	name, err := d.create(d.segmentBytes)
	if err != nil {
		return fmt.Errorf("preparing a log segment: %w", err)
	}
	d.release(name, true)
	return nil
}

// deleteSurplus needs no sync: a file that comes back after a crash is a spare again.
func (d *disk) deleteSurplus(keep int) error {
	for {
		d.mu.Lock()
		name := pop(&d.unwanted)
		if name == "" && len(d.spares) > keep {
			name = pop(&d.spares)
		}
		d.mu.Unlock()
		if name == "" {
			return nil
		}
		if err := d.fs.Remove(d.path(name)); err != nil {
			return err
		}
	}
}

func pop(names *[]string) (name string) {
	if n := len(*names); n > 0 {
		name, *names = (*names)[n-1], (*names)[:n-1]
	}
	return name
}

// readEntries fills in the data of entries that lie in one segment.
func (d *disk) readEntries(slots []slot, entries []Entry) error {
	first, last := slots[0], slots[len(slots)-1]
	buf, err := d.read(first.segment.name, first.offset, last.offset+last.size)
	if err != nil {
		return err
	}
	for i, s := range slots {
		e, ok := decodeEntry(buf[s.offset-first.offset:], d.secret, entries[i].Index)
		if !ok || e.Term != s.term {
			return fmt.Errorf("%w: entry %d in %s", ErrDamaged, entries[i].Index, d.path(s.segment.name))
		}
		entries[i] = e
	}
	return nil
}

func (d *disk) closeTail() error {
	tail := d.tail
	if d.tail = nil; tail == nil {
		return nil
	}
	d.setTailAnchor(durable.Anchor{})
	return tail.Close()
}

func (d *disk) close() error {
	if d.lock == nil {
		return nil
	}
	err := errors.Join(d.closeTail(), d.lock.Close())
	d.lock, d.failure = nil, errors.New("the log is closed")
	return err
}
