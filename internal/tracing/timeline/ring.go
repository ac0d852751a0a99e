package timeline

import (
	"iter"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

const (
	blockBytes   = 16 << 10
	maxNoteBytes = 160
	maxSpanBytes = 64 + maxNoteBytes
	// tick is the unit of the times that are stored.
	tick = grid.Time(time.Microsecond)
)

// A ring holds encoded spans, and drops the oldest block when it is full. The blocks hold no pointers, so
// they add nothing to the work of a garbage collection.
type ring struct {
	blocks    []block
	forgotten grid.Time // the end of the last block that was dropped
}

func (r *ring) add(s Span, maxBytes int) {
	if n := len(r.blocks); n == 0 || len(r.blocks[n-1].data) > blockBytes-maxSpanBytes {
		if n*blockBytes >= maxBytes {
			r.forgotten = r.blocks[0].end
			r.blocks = slices.Delete(r.blocks, 0, 1)
		}
		r.blocks = append(r.blocks, block{data: make([]byte, 0, blockBytes)})
	}
	r.blocks[len(r.blocks)-1].add(s)
}

// A block is a run of spans. Each gives its End as the difference from that of the one before.
type block struct {
	data       []byte
	start, end grid.Time // of all its spans together
	last       grid.Time // the End of the latest, in ticks
}

func (b *block) add(s Span) {
	if len(b.data) == 0 {
		b.start = s.Start
	}
	b.start, b.end = min(b.start, s.Start), max(b.end, s.End)
	start, end := s.Start/tick, s.End/tick
	data := wire.Uint(wire.Int(append(b.data, byte(s.Kind)), int64(end-b.last)), end-start)
	data = wire.Uint(wire.Uint(wire.Uint(wire.Uint(data, s.Entry), s.Number), s.Service), s.Peer)
	note := s.Note[:min(len(s.Note), maxNoteBytes)]
	b.data, b.last = append(wire.Uint(data, len(note)), note...), end
}

// Decode yields the spans of what Recorder.Read has returned, up to the first that is malformed.
func Decode(data []byte) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		var end grid.Time
		for r := wire.Read(data); r.More(); {
			s := Span{Kind: Kind(r.Uint())}
			end += grid.Time(r.Int())
			s.End, s.Start = end*tick, (end-grid.Time(r.Uint()))*tick
			s.Entry, s.Number = r.Uint(), r.Uint()
			s.Service, s.Peer, s.Note = grid.ServiceID(r.Uint()), grid.GroupID(r.Uint()), string(r.Bytes())
			if r.Err() != nil || s.Start > s.End || !yield(s) {
				return
			}
		}
	}
}
