package queries

import (
	"bytes"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// An outbox gathers results into frames: one for each asker and state.
type outbox struct {
	answered   func(Batch)
	frameBytes *limits.Bytes
	open       []Batch  // their frames are scratch
	spare      [][]byte // for those
}

func (o *outbox) add(to Asker, from State, result *grid.Result) {
	i := slices.IndexFunc(o.open, func(b Batch) bool {
		return b.Asker == to && b.Index == from.Index && b.Generation == from.Generation && !o.frameBytes.Reached(len(b.Frame))
	})
	if i < 0 {
		var scratch []byte
		if n := len(o.spare); n > 0 {
			scratch, o.spare = o.spare[n-1], o.spare[:n-1]
		}
		i, o.open = len(o.open), append(o.open, Batch{Asker: to, Frame: from.Frame(scratch), Generation: from.Generation, Index: from.Index})
	}
	b := &o.open[i]
	b.Frame, b.Count = result.Append(b.Frame), b.Count+1
}

// refuse adds a result that shows nothing of any state.
func (o *outbox) refuse(q *query, status grid.QueryStatus) {
	o.add(q.Asker, State{}, &grid.Result{ID: q.ID, Status: status})
}

// maxSpareFrames is about the number of gateways that one stint answers.
const maxSpareFrames = 8

// flush must not be called while the machine lane is kept out.
func (o *outbox) flush() {
	for _, b := range o.open {
		if len(o.spare) < maxSpareFrames && !o.frameBytes.Reached(len(b.Frame)) {
			o.spare, b.Frame = append(o.spare, b.Frame[:0]), bytes.Clone(b.Frame)
		}
		o.answered(b)
	}
	clear(o.open)
	o.open = o.open[:0]
}
