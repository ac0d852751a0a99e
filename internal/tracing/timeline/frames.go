package timeline

import (
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// FrameGap is the least time between two frames of calls that are recorded on one link, since a gateway may send a frame
// for each call. Any other frame was sent, or came, within this time after the last that is on record.
const FrameGap = time.Millisecond

// A CallFrames records the frames of calls between one gateway and one group, at either end. It belongs to one lane.
type CallFrames struct {
	last grid.Time
}

// Note takes a span with its Kind, and its Peer or Entry, and a grid.FrameCalls without its first byte.
func (f *CallFrames) Note(r *Recorder, s Span, calls []byte) {
	if s.End = r.Now(); r == nil || s.End.Sub(f.last) < FrameGap {
		return
	}
	var first grid.ClientCall
	if reader := wire.Read(calls); first.Decode(reader.Bytes()) == nil {
		f.last, s.Number = s.End, uint64(first.Attempt)
		r.Add(s)
	}
}

// Answers takes a span with its Kind, and its Peer or Entry, and a grid.FrameAnswers without its first byte. A leader sends
// about one of those for each entry, so all are recorded.
func (r *Recorder) Answers(s Span, answers []byte) {
	const namingBytes = 48 // the first answer's service, session and number are among these
	if r != nil {
		s.Number = uint64(uint32(xxh3.Hash(answers[:min(len(answers), namingBytes)])))
		r.Add(s)
	}
}
