package machine

import (
	"cmp"
	"iter"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// NewControls yields the control messages that a later entry will bring, with their senders, and changes nothing in the machine.
// It must be given the entries in order, from the next one on. It keeps in taken, which is empty at first, the last slice from each group.
func (m *Machine) NewControls(e Opened, taken map[grid.GroupID]uint64) iter.Seq2[grid.GroupID, *control.Message] {
	return func(yield func(grid.GroupID, *control.Message) bool) {
		for in := range e.eachInput {
			if in.kind != inputSlice || in.number != cmp.Or(taken[in.from], m.env.Streams.Taken(in.from))+1 {
				continue
			}
			taken[in.from] = in.number
			for r := wire.Read(in.data); r.More(); {
				if c, err := control.Decode(r.Bytes()); err == nil && !yield(in.from, c) {
					return
				}
			}
		}
	}
}
