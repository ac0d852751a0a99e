// Package wal keeps a replica's Raft log on disk.
//
// The log is a chain of numbered frames, one for each flush. A frame holds the new entries and,
// in full, everything else there is to know: the term and vote, the log's base, and the oldest
// frame that is still needed. So a flush is one write and is atomic, and no block that has been
// acknowledged is written again while it is needed.
//
// Frames are laid end to end in segment files, whose names mean nothing. A segment that has been
// truncated away is overwritten as it stands, because its old frames have numbers below the chain.
// That is known only of files that this opening has written or read, so it deletes the others.
//
// Only one frame is ever in flight, so a crash can tear only the newest. A chain that stops short
// of the newest readable frame is therefore damage, and one that reaches it is whole. Damage to
// the newest frame alone looks like a crash before that flush, as does a disk that was rolled back:
// no log can tell, and the layer above must not trust a start unless it has a [Mark].
//
// The package has no goroutine or clock. Its caller runs three serial lanes: the consensus lane
// (the methods of [Log], which never write), the log lane ([Batch.Flush]) and a background lane
// ([Log.Prepare]).
package wal

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"meridian/internal/storage/diskspace"
)

var (
	// ErrDamaged reports bytes on disk that are not the ones that were written.
	ErrDamaged = errors.New("the log is damaged")
	// ErrFormat reports a log written in a format that this build doesn't know.
	ErrFormat = errors.New("the log has an unknown format")
	// ErrRange reports a request for entries that the log doesn't hold.
	ErrRange = errors.New("the log doesn't hold these entries")
)

// An Entry is one position in the log.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// State is what consensus must remember besides its entries.
type State struct{ Term, Vote, Commit, Stable uint64 }

// Options tune a log. They may differ from one Open to the next.
type Options struct {
	// SegmentBytes is the size of a segment file; 4 MiB if zero. A larger flush gets a larger file.
	SegmentBytes int
	// TailBytes is how much of the flushed log stays in memory.
	TailBytes int
	// Direct pads each flush to whole disk blocks, and bypasses the page cache where the system can.
	Direct bool
	// Space, if set, gives the log the disk's reserve when a write would fail without it.
	Space *diskspace.Space
	// Founding is for a log that is made only to be copied to its machine. See foundingFile.
	Founding bool
	// Home, if set, is a folder that records which of a replica's logs is its current one. See lineage.
	Home string
	// Generation rises from 1 each time that the replica is replaced, which gives it a new Home.
	Generation uint64
	// Route names the links and mounts by which the log is reached. See Log.Astray.
	Route string
	// Unrecorded, if set, is told during a flush why Home can't be written, the first time.
	Unrecorded func(error)
	// Early, if it has a Take, is given committed entries during Open.
	Early EarlyReader
}

// A Log is the consensus lane's view of the log, which is ahead of the disk by the unflushed batches.
type Log struct {
	disk      *disk
	tailBytes int64

	state               State
	damaged             bool
	superseded          string  // see Superseded
	rerouted            bool    // see Astray
	numbered            bool    // this opening has a serial number of its own, or will have before its next frame
	renewal             renewal // before the next frame
	baseIndex, baseTerm uint64
	slots               []slot // slots[i] is entry baseIndex+1+i
	position            int64  // the bytes ever appended, with headers and padding

	inMemory    int   // slots from here on hold their data
	memoryBytes int64 // the size of those
	placed      int   // slots before this one have been given to a batch

	segments []*segment // oldest first
	tail     *segment   // takes the next frame if it fits; nil forces a new segment
	previous uint64     // the number of the chain's last frame
	next     uint64     // the number of the next

	changed  bool       // a frame is due, even if it has no entries
	released []*segment // free once the next frame is durable
}

// A slot is what the log remembers of one entry.
type slot struct {
	term     uint64
	data     []byte
	size     int64 // on disk, with the entry's header
	position int64 // Log.position before this entry

	segment *segment
	offset  int64
	frame   uint64
}

// A segment is a run of frames in one file.
type segment struct {
	first uint64 // the number of its first frame
	size  int64
	name  string // chosen by the log lane when it writes the first frame
	seal  uint32 // of that frame, and the log lane's too
}

// State returns the latest state, flushed or not.
func (l *Log) State() State { return l.state }

// Base returns the entry before the first one held, or zeros for a new log.
func (l *Log) Base() (index, term uint64) { return l.baseIndex, l.baseTerm }

// Last returns the index of the last entry, or the base if there is none.
func (l *Log) Last() uint64 { return l.baseIndex + uint64(len(l.slots)) }

// Flushed returns the index up to which the entries that the log holds are on the disk.
func (l *Log) Flushed() uint64 {
	n, flushed := l.placed, l.disk.flushed.Load()
	for n > 0 && l.slots[n-1].frame > flushed {
		n--
	}
	return l.baseIndex + uint64(n)
}

// Damaged reports whether the log has lost entries that it had acknowledged. It stays true across
// restarts until a call to Healed has been flushed.
func (l *Log) Damaged() bool { return l.damaged }

// MarkDamaged is for a log that is empty because its disk was lost. The mark is written with whatever is flushed
// next, so the log never holds anything without it.
func (l *Log) MarkDamaged() { l.damaged = true }

// Healed records that the loss has been made good.
func (l *Log) Healed() {
	if l.Damaged() {
		l.damaged, l.superseded = false, ""
		l.numbered, l.renewal, l.changed = true, renewHealed, true
	}
}

// Term returns the term of an entry that is held, or of the base.
func (l *Log) Term(i uint64) (uint64, bool) {
	switch {
	case i < l.baseIndex || i > l.Last():
		return 0, false
	case i == l.baseIndex:
		return l.baseTerm, true
	}
	return l.slots[i-l.baseIndex-1].term, true
}

// Entries returns the entries from lo up to but excluding hi: as many as have maxBytes of data
// between them, and at least one. The caller must not change their data.
func (l *Log) Entries(lo, hi uint64, maxBytes int) ([]Entry, error) {
	entries, err := l.Outline(lo, hi, maxBytes)
	if err != nil {
		return nil, err
	}
	first := int(lo - l.baseIndex - 1)
	slots, onDisk := l.slots[first:], min(l.inMemory-first, len(entries))
	for from, to := 0, 0; from < onDisk; from = to {
		for to < onDisk && slots[to].segment == slots[from].segment {
			to++
		}
		if err := l.disk.readEntries(slots[from:to], entries[from:to]); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// Append adds consecutive entries, replacing any from the first one's index on. It retains their data.
func (l *Log) Append(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].Index
	if first <= l.baseIndex || first > l.Last()+1 {
		panic(fmt.Sprintf("wal: entry %d appended to (%d, %d]", first, l.baseIndex, l.Last()))
	}
	l.keep(int(first - l.baseIndex - 1))
	for _, e := range entries {
		if e.Index != l.Last()+1 {
			panic(fmt.Sprintf("wal: entry %d follows entry %d", e.Index, l.Last()))
		}
		size := int64(entryHeaderBytes + len(e.Data))
		l.slots = append(l.slots, slot{term: e.Term, data: e.Data, size: size, position: l.position})
		l.position += size
		l.memoryBytes += size
	}
	l.changed = true
}

// keep forgets all but the first n entries.
func (l *Log) keep(n int) {
	for i := max(n, l.inMemory); i < len(l.slots); i++ {
		l.memoryBytes -= l.slots[i].size
	}
	clear(l.slots[n:])
	l.slots = l.slots[:n]
	l.inMemory, l.placed = min(l.inMemory, n), min(l.placed, n)
}

// SetState changes the state. The commit and stable indices aren't worth a write of their own, and go with the next.
func (l *Log) SetState(s State) {
	l.changed = l.changed || s.Term != l.state.Term || s.Vote != l.state.Vote
	l.state = s
}

// Reset forgets every entry and gives the log a new base.
func (l *Log) Reset(index, term uint64) {
	l.keep(0)
	l.baseIndex, l.baseTerm = index, term
	l.released = append(l.released, l.segments...)
	l.segments, l.tail, l.changed = nil, nil, true
}

// Truncate lets the entries up to index go. Only whole segments do, so the base may stop short of it.
func (l *Log) Truncate(index uint64) {
	for len(l.segments) > 1 {
		oldest := l.segments[0]
		n := sort.Search(l.placed, func(i int) bool { return l.slots[i].segment != oldest })
		if l.baseIndex+uint64(n) > index {
			return
		}
		if n > 0 {
			l.baseIndex, l.baseTerm = l.baseIndex+uint64(n), l.slots[n-1].term
		}
		for l.inMemory < n {
			l.forgetData()
		}
		l.slots, l.inMemory, l.placed = l.slots[n:], l.inMemory-n, l.placed-n
		l.segments = slices.Delete(l.segments, 0, 1)
		l.released, l.changed = append(l.released, oldest), true
	}
}

// Bytes returns the bytes written for the entries after an index, with headers and padding.
func (l *Log) Bytes(after uint64) int64 {
	if after = max(after, l.baseIndex); after >= l.Last() {
		return 0
	}
	return l.position - l.slots[after-l.baseIndex].position
}

// IndexKeeping returns the lowest index to keep so as to hold at most this many bytes.
// It is Last()+1 if even the last entry is larger.
func (l *Log) IndexKeeping(bytes int64) uint64 {
	n := sort.Search(len(l.slots), func(i int) bool { return l.position-l.slots[i].position <= bytes })
	return l.baseIndex + 1 + uint64(n)
}

// Pending takes the work that has been queued since the last call, or returns nil if there is none.
func (l *Log) Pending() *Batch {
	l.trimMemory()
	if !l.changed {
		return nil
	}
	fresh := l.slots[l.placed:]
	b := &Batch{disk: l.disk, released: l.released, renewal: l.renewal, entries: make([]Entry, len(fresh))}
	b.header = header{
		Number: l.next, Previous: l.previous,
		State: l.state, Damaged: l.damaged,
		BaseIndex: l.baseIndex, BaseTerm: l.baseTerm,
		FirstIndex: l.baseIndex + 1 + uint64(l.placed),
	}
	var body int64
	for i := range fresh {
		body += fresh[i].size
	}
	b.size = roundUp(headerBytes+body, l.disk.alignment)
	if l.tail == nil || l.tail.size+b.size > l.disk.segmentBytes {
		l.tail = &segment{first: l.next}
		l.segments = append(l.segments, l.tail)
	}
	b.segment, b.offset, b.header.Oldest = l.tail, l.tail.size, l.segments[0].first
	b.oldest = l.segments[0]

	offset := b.offset + headerBytes
	for i := range fresh {
		s := &fresh[i]
		s.segment, s.offset, s.frame = l.tail, offset, l.next
		b.entries[i] = Entry{Index: b.header.FirstIndex + uint64(i), Term: s.term, Data: s.data}
		offset += s.size
	}
	l.tail.size += b.size
	l.position += b.size - body
	l.previous, l.next = l.next, l.next+1
	l.placed, l.released, l.changed, l.renewal = len(l.slots), nil, false, noRenewal
	return b
}

// trimMemory lets go of the oldest data that can be read back.
func (l *Log) trimMemory() {
	flushed := l.disk.flushed.Load()
	for l.memoryBytes > l.tailBytes && l.inMemory < l.placed && l.slots[l.inMemory].frame <= flushed {
		l.forgetData()
	}
}

func (l *Log) forgetData() {
	s := &l.slots[l.inMemory]
	s.data = nil
	l.memoryBytes -= s.size
	l.inMemory++
}

// NeedsSpare reports whether Prepare has work to do. Any lane may ask.
func (l *Log) NeedsSpare() bool { return l.disk.needsSpare() }

// Prepare readies a spare segment if there is none, and deletes any surplus, so that flushes
// seldom wait for the file system's journal.
func (l *Log) Prepare() error { return l.disk.prepare() }

// KeepSpareBytes bounds the spare segments that Prepare keeps, though it always keeps one. Any lane may call it.
func (l *Log) KeepSpareBytes(bytes int64) {
	l.disk.mu.Lock()
	defer l.disk.mu.Unlock()
	l.disk.keep = int(max(1, min(bytes/l.disk.segmentBytes, keptSpares)))
}

// Close releases the log's files once no lane is using it. Unflushed work is lost.
func (l *Log) Close() error { return l.disk.close() }
