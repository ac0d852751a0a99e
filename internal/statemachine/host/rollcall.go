package host

import (
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/diskspace"
)

// A deferred reply may wait for a call back, from a client or by way of any services, and nothing ties that call to its ticket. So
// the time of all tickets stands still while anything in the grid does. A group with tickets calls the roll once in each
// ReplyGap. A group that is down leaves that unacknowledged, and one that is up answers only if something is held up in it,
// or if it has had a hitch (hitches.go).
//
// A group speaks only of what it sees itself, and none of that waits for a ticket. So no circle keeps the time from running.

// A roll is the groups that a message may be in.
type roll struct {
	// groups have had a service, in order. One that has given its last away may still hold messages for it.
	groups     []grid.GroupID
	calledAt   grid.Time
	stillUntil grid.Time
	noGateway  bool // the leader heard none when it made its last entry
}

func (r *roll) add(group grid.GroupID) {
	if i, found := slices.BinarySearch(r.groups, group); !found && group < grid.MaxGroups {
		r.groups = slices.Insert(r.groups, i, group)
	}
}

// callRoll follows a round in which a service with tickets has had its pulse.
func (h *Host) callRoll() {
	if h.env.Now < h.roll.calledAt.Add(h.limits.ReplyGap.Get()) {
		return
	}
	h.roll.calledAt = h.env.Now
	if h.keepWatch(); h.holdsUp() {
		h.standStill()
	}
	for _, group := range h.roll.groups {
		h.sendToGroup(group, &grid.Message{Kind: grid.KindAskAfter, Body: wire.Uint(nil, h.env.Group)})
	}
}

// sendToGroup sends a message that is for no service, unless it would pile up.
func (h *Host) sendToGroup(group grid.GroupID, m *grid.Message) {
	if group != h.env.Group && !h.env.Streams.Closed(group) && !h.silent(group) {
		h.env.Streams.Send(group, m.Append(nil))
	}
}

func (h *Host) onRollCall(m *grid.Message) {
	r := wire.Read(m.Body)
	group := r.Uint()
	if group >= grid.MaxGroups || !h.env.Streams.HasTaken(grid.GroupID(group)) {
		return
	}
	if h.keepWatch(); h.holdsUp() {
		h.sendToGroup(grid.GroupID(group), &grid.Message{Kind: grid.KindStandsStill})
	} else if ages := h.ownHitches(); ages != nil {
		h.sendToGroup(grid.GroupID(group), &grid.Message{Kind: grid.KindStandsStill, Body: ages})
	}
}

func (h *Host) onRollAnswer(m *grid.Message) {
	if len(m.Body) == 0 {
		h.standStill()
	} else {
		h.takeHitches(m.Body)
	}
}

// standStill stops the time of all tickets, at their next pulses.
func (h *Host) standStill() {
	h.roll.stillUntil = h.env.Now.Add(h.standstill())
	if h.lookForHitch(); h.watch.until != 0 {
		h.watch.settled.add(h.env.Now.Add(-gapsBefore*h.limits.ReplyGap.Get()), h.roll.stillUntil)
	}
}

// holdsUp reports whether a message for or from this group may be held up: for want of a gateway, on a stream,
// at a frozen service, in a line (postponed.go), for want of a row or a commit, or by full disks.
func (h *Host) holdsUp() bool {
	awaitsRegistry := h.awaitsRegistry()
	if awaitsRegistry && h.env.Streams.Backlog(grid.Registry) == 0 { // if its word can't come, this isn't acknowledged
		h.tellRegistry(new(control.Message))
	}
	if h.roll.noGateway || slices.ContainsFunc(h.roll.groups, h.silent) || awaitsRegistry && h.silent(grid.Registry) || h.waitsLongForRoom() {
		return true
	}
	for d := range maps.Values(h.departures) {
		if d.state.IsFrozen() && h.env.Now.Sub(d.since) > h.limits.ReplyGap.Get() {
			return true
		}
	}
	if !h.disk.usage().Allows(diskspace.Growth) {
		for s := range h.services {
			if s.waitsForDisks() {
				return true
			}
		}
	}
	return false
}

// awaitsRegistry reports whether a message, or a service that runs nowhere, may be waiting for the registry's word. The source of a
// move speaks too until it is told that the service has arrived, for the destination is on no roll of a group that missed the commit.
func (h *Host) awaitsRegistry() bool {
	for a := range maps.Values(h.arrivals) {
		if a.state == movestate.Prepared {
			return true
		}
	}
	for old := range maps.Values(h.oldCopies) {
		if old.freeAt == grid.Never {
			return true
		}
	}
	return len(h.parked) > 0 || len(h.unproven.messages) > 0
}

// OnlyCallsRoll reports whether a slice has nothing but roll calls and their answers, which nobody needs if its group is retired.
func OnlyCallsRoll(slice []byte) bool {
	for r := wire.Read(slice); r.More(); {
		if kind, to, _, _ := grid.Header(r.Bytes()); to != 0 || kind != grid.KindAskAfter && kind != grid.KindStandsStill {
			return false
		}
	}
	return true
}

func (r *roll) append(b []byte) []byte {
	b = wire.Uint(wire.Bool(wire.Uint(wire.Uint(b, r.calledAt), r.stillUntil), r.noGateway), len(r.groups))
	for _, group := range r.groups {
		b = wire.Uint(b, group)
	}
	return b
}

func (r *roll) read(from *wire.Reader) {
	r.calledAt, r.stillUntil, r.noGateway = grid.Time(from.Uint()), grid.Time(from.Uint()), from.Bool()
	for range from.Count() {
		r.add(grid.GroupID(from.Uint()))
	}
}
