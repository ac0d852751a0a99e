package moves

import (
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A staged move is copied and verified like any other, and is then ready: its ends keep the copy fresh by themselves, and it
// has neither room nor a timeout. The service runs only at its source, so the copy can be dropped at any time. It is, whenever
// it would stand in the way of something else.

// StagedFor returns the staged move that does what a wanted one asks for, or nil.
func (c *Coordinator) StagedFor(wanted *record.Move) *record.Move {
	if m := c.Of(wanted.Service); m != nil && m.View.Staged && m.View.Destination == wanted.View.Destination {
		return m
	}
	return nil
}

// WhyDropped says why a move, of an order that wants so many, would drop its service's staged copy. It returns "" if it wouldn't.
func (c *Coordinator) WhyDropped(wanted *record.Move, of int) string {
	tiny := wanted.View.Bytes > 0 && !c.limits.MoveCostBytes.Exceeded(wanted.View.Bytes) // 0 if it could not be measured
	switch v := c.Of(wanted.Service).GetView(); {
	case !v.GetStaged():
	case v.Destination != wanted.View.Destination:
		return "a later order sends the service elsewhere"
	case v.Paused && wanted.OfDrain: // only an operator ends a pause, and a drain must not wait for that
		return "it was paused, and its source is being drained"
	case tiny && c.limits.ReviewedPerMs.Exceeded(of) && !wanted.View.Staged && !v.Paused: // each copy has files of its own to finish and verify
		return "the service is so small that a new move is quicker without it"
	}
	return ""
}

// Unstage aborts a service's move, if that is only staged.
func (c *Coordinator) Unstage(service uint32, why string) {
	if m := c.Of(service); m != nil && m.View.Staged {
		c.env.Note("staged move gave way")
		c.Abort(m, "the staged copy was dropped: %s", why)
	}
}

// StagedBytes returns how much is staged on each group.
func (c *Coordinator) StagedBytes() map[uint32]int64 {
	bytes := map[uint32]int64{}
	for _, m := range c.byService {
		if m.View.Staged {
			bytes[m.View.Destination] += m.View.Bytes
		}
	}
	return bytes
}

// VetStaging says why a group can't have so much staged on it, if it can't.
func (c *Coordinator) VetStaging(group uint32, bytes int64) error {
	if most := &c.limits.StagedBytes; most.Exceeded(bytes) {
		return request.Refuse(request.Response_FULL, "%d MiB would be staged on group %d, and the most is %d: finish or cancel some staged moves, or move without staging",
			bytes>>20, group, most.Get()>>20)
	}
	return nil
}

// staged takes the destination's word that the copy is verified. An order to finish the move may have crossed it.
func (c *Coordinator) staged(m *record.Move, bytes int64) {
	v, held := m.View, !m.Admitted
	v.Bytes = max(v.Bytes, bytes)
	m.Precopied, v.Copied, v.BytesPerSecond = true, v.Bytes, 0
	if !v.Staged {
		return
	}
	if v.Ready, m.Admitted = true, false; held {
		c.pace(m)
	}
}

// finish makes a staged move the ordinary one that an order wants.
func (c *Coordinator) finish(m, wanted *record.Move, order uint64) {
	c.env.Note("staged move finished")
	v := m.View
	v.Staged, v.Ready, v.ByAutopilot = false, false, wanted.View.ByAutopilot
	v.StagedOrder, v.Order, v.OrderedAt = v.Order, order, Timestamp(c.env)
	m.Load, m.Urgent = max(m.Load, wanted.Load), wanted.Urgent
	m.Price, m.OfDrain = wanted.Price, wanted.OfDrain
	c.Steer(m, nil, &wanted.View.RateLimit)
}
