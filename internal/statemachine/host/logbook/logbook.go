// Package logbook keeps the latest log records of a group's services, in one replica's memory.
//
// Nothing here is stored or sent to a peer. Every replica runs every entry, so all make the same records, at the same positions,
// and a reader can go on from any of them. The journal's page service-logs.md has the designs that were rejected.
package logbook

import (
	"cmp"
	"sort"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/fifo"
)

// Sizes, in bytes. They shape only what is reported.
const (
	serviceBytes  = 256 << 10
	totalBytes    = 16 << 20
	overheadBytes = 96 // of a record
)

// A Position names an entry that has run a service.
type Position struct {
	Epoch grid.Epoch
	Index uint64 // of the entry, in the log of that epoch's owner
}

func (p Position) after(o Position) bool {
	return cmp.Or(cmp.Compare(p.Epoch, o.Epoch), cmp.Compare(p.Index, o.Index)) > 0
}

type record struct {
	Position
	data []byte
}

// A log is one service's records. It stays when the service leaves.
type log struct {
	records fifo.Queue[record]
	bytes   int
	dropped Position // of the latest record that was dropped
}

// A Book holds all the services' logs. The zero value is empty.
type Book struct {
	logs  map[grid.ServiceID]*log
	bytes int
}

// Add keeps a record that an entry has made. If the book is full, the longest logs lose their oldest records.
func (b *Book) Add(service grid.ServiceID, at Position, data []byte) {
	l := b.logs[service]
	if l == nil {
		if l = new(log); b.logs == nil {
			b.logs = map[grid.ServiceID]*log{}
		}
		b.logs[service] = l
	}
	l.records.Push(record{at, data})
	b.count(l, overheadBytes+len(data))
	if b.trim(l, serviceBytes); b.bytes <= totalBytes {
		return
	}
	// This visits every log, so it makes room for many records.
	for limit := serviceBytes / 2; b.bytes > totalBytes/4*3; limit /= 2 {
		for _, l := range b.logs {
			b.trim(l, limit)
		}
	}
}

func (b *Book) count(l *log, bytes int) { l.bytes, b.bytes = l.bytes+bytes, b.bytes+bytes }

func (b *Book) trim(l *log, limit int) {
	before := l.records.Len()
	for l.bytes > limit {
		oldest := l.records.Pop()
		l.dropped = oldest.Position
		b.count(l, -overheadBytes-len(oldest.data))
	}
	if l.records.Len() < before/4*3 { // a queue doesn't shrink
		var smaller fifo.Queue[record]
		for r := range l.records.All {
			smaller.Push(r)
		}
		l.records = smaller
	}
}

// Read returns a service's records after a position, in that position's epoch, and reports whether some may have been dropped.
func (b *Book) Read(service grid.ServiceID, from Position) (records [][]byte, dropped bool) {
	l := b.logs[service]
	if l == nil {
		return nil, false
	}
	q := &l.records
	for i := sort.Search(q.Len(), func(i int) bool { return q.At(i).after(from) }); i < q.Len() && q.At(i).Epoch == from.Epoch; i++ {
		records = append(records, q.At(i).data)
	}
	return records, l.dropped.after(from)
}

// Rewind forgets the records of the entries after an index.
func (b *Book) Rewind(index uint64) {
	for _, l := range b.logs {
		for l.records.Len() > 0 && l.records.At(l.records.Len()-1).Index > index {
			b.count(l, -overheadBytes-len(l.records.PopBack().data))
		}
		l.dropped.Index = min(l.dropped.Index, index)
	}
}
