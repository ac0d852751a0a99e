package host

import (
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
)

// The export of a class needs a moment at which the partitions of several groups all have the states that it reads. So its gateway has
// them stand still while it pins an image in each group. That only helps: the proof is that their marks are the same before and after.
// See gateway/admin/export_class.go.

// onStandstill has services take no turn for a time, in place of any such time that they had left.
func (h *Host) onStandstill(order *control.Standstill) {
	until := h.env.Now.Add(h.limits.LongestRest.Clamp(time.Duration(order.Millis) * time.Millisecond))
	for _, id := range order.Services {
		if h.knows(grid.ServiceID(id)) && h.rows[id].service != nil {
			h.rows[id].service.stillUntil = until
		}
	}
}

// marks returns no spaces unless all of the services run here. One that is frozen may run elsewhere already.
func (h *Host) marks(q *control.MarksQuestion) *control.Marks {
	marks := new(control.Marks)
	for _, id := range q.Services {
		space, here := h.SpaceOf(grid.ServiceID(id))
		if !here || h.rows[id].service.frozen() {
			return new(control.Marks)
		}
		s := h.rows[id].service
		marks.Spaces = append(marks.Spaces, uint64(space))
		for _, part := range [...]uint64{s.handled, s.data.Digest, xxh3.Hash(s.module[:])} {
			marks.Digest = machine.Mix(marks.Digest, part)
		}
	}
	return marks
}
