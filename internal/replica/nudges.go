package replica

import (
	"sync/atomic"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/stream"
)

// A nudge is another group's probe, or its poll with no slices. Both are repeated until they are answered, so a replica that falls
// behind gets more of them, from every group at once if it leads the registry. It would then do nothing but answer old ones.
// So a nudge is dropped while the same node's last one waits for the control lane. The answer to that comes later than either.
//
// nudges has a bit for each replica of each group, for probes and for polls. It may be used from any goroutine.
type nudges [grid.Registry + 1][2]atomic.Uint32

// admit reports whether a frame is to be queued. If so, taken must be called when its turn comes.
func (n *nudges) admit(from grid.NodeID, kind grid.FrameKind, content []byte) (taken func(), ok bool) {
	if from.Group > grid.Registry || from.Index >= grid.MaxReplicas {
		return func() {}, true
	}
	waiting, bit := &n[from.Group][0], uint32(1)<<from.Index
	if kind != grid.FrameProbe {
		r := wire.Read(content)
		if kind != grid.FrameSlices || !stream.ReadHeader(&r).Poll || r.More() {
			return func() {}, true
		}
		waiting = &n[from.Group][1]
	}
	return func() { waiting.And(^bit) }, waiting.Or(bit)&bit == 0
}
