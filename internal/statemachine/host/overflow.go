package host

import (
	"encoding/binary"
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/layout"
)

// An outcome can't be had again, so it is never changed. One that has no room in its service's mailbox waits on the disk,
// in an overflow, and so do the service's later ones. Like a mailbox, an overflow is in the group's custody and not in the
// service's space, which may be frozen. If the service leaves, it follows as the stream has room, and so do its spilled messages.
//
// What keeps it short is that the callee is told. For a while it then can't give that service a large reply, so those calls
// wait (postponed.go).

// An overflow is the numbers of one service's messages in keyspace.Overflow.
type overflow struct{ first, next uint64 }

func overflowKey(id grid.ServiceID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(id)), number)
}

// endsCall reports whether messages of a kind keep their order in an overflow.
func endsCall(kind grid.Kind) bool { return kind == grid.KindOutcome || kind == grid.KindLost }

// roomForOutcome reports whether a service's mailbox may take one. Those may use twice its share.
func (h *Host) roomForOutcome(s *service, charge int) bool {
	pool := s.partOf(h.waitingMemory())
	return pool.Admits(s.mail.ActiveBytes()/2, charge) || pool.Lends()
}

// postOutcome puts an outcome in its service's mailbox, or in its overflow.
func (h *Host) postOutcome(s *service, message []byte) {
	var m grid.Message
	_, behind := h.overflows[s.id]
	if !behind && h.roomForOutcome(s, mailbox.Charge(message)) || m.Decode(message) != nil {
		h.post(s, message)
		return
	} else if isSignOfLife(&m) {
		return
	} else if !behind && len(m.Body) <= keptReplyBytes {
		h.post(s, message)
		return
	}
	h.env.Note("outcome overflowed")
	h.limits.WaitingBytes.Use()
	h.addToOverflow(s.id, message)
	h.desk().refuseLargeReplies(&m)
}

func (h *Host) addToOverflow(id grid.ServiceID, message []byte) {
	o := h.overflows[id]
	h.env.Store.Insert(keyspace.Overflow, overflowKey(id, o.next), message)
	h.overflows[id] = overflow{o.first, o.next + 1}
	h.disk.Written += int64(len(message))
}

// refuseLargeReplies tells the sender of an outcome, if that is large, that there is no room for more.
func (w *shard) refuseLargeReplies(outcome *grid.Message) {
	if w.limits.SmallReplyBytes.Exceeded(len(outcome.Body)) && outcome.From != grid.Outside {
		w.send(&grid.Message{Kind: grid.KindNoRoom, To: outcome.From, From: outcome.To})
	}
}

// drainOverflows ends an entry, and returns when it wants the next.
func (h *Host) drainOverflows() grid.Time {
	wake := grid.Never
	if len(h.overflows) == 0 {
		return wake
	}
	for _, id := range slices.Sorted(maps.Keys(h.overflows)) {
		o, r := h.overflows[id], &h.rows[id]
		for taken := 0; o.first < o.next && !h.limits.RoundBytes.Reached(taken) && h.takesOverflow(id); o.first++ {
			key := overflowKey(id, o.first)
			message, ok := h.env.Store.Get(keyspace.Overflow, key)
			if !ok {
				return wake // the store has failed, and so does the entry
			}
			message = slices.Clone(message)
			h.env.Store.Remove(keyspace.Overflow, key, len(message))
			if m := new(grid.Message); r.service == nil && m.Decode(message) == nil && mailbox.IsStub(m) {
				message = h.desk().unspill(m)
				h.merge(h.desk())
			}
			if taken, wake = taken+len(message), h.env.Now; r.service != nil {
				h.post(r.service, message)
			} else if message != nil {
				h.forward(r, message)
			}
		}
		if h.overflows[id] = o; o.first == o.next {
			delete(h.overflows, id)
		}
	}
	return wake
}

func (h *Host) takesOverflow(id grid.ServiceID) bool {
	r := &h.rows[id]
	if s := r.service; s != nil {
		return !s.frozen() && (s.mail.Services.Len() == 0 || h.roomForOutcome(s, grid.MaxBodyBytes))
	}
	return h.env.Streams.Waiting(id, r.Owner) == 0
}

// forwardsOverflow reports whether messages wait here for a service that has left.
func (h *Host) forwardsOverflow() bool {
	for id := range h.overflows {
		if h.rows[id].service == nil {
			return true
		}
	}
	return false
}

func (h *Host) saveOverflows() map[uint32]*layout.Overflow {
	saved := map[uint32]*layout.Overflow{}
	for id, o := range h.overflows {
		saved[uint32(id)] = &layout.Overflow{First: o.first, Next: o.next}
	}
	return saved
}

func (h *Host) loadOverflows(saved map[uint32]*layout.Overflow, r *wire.Reader) {
	for id, o := range saved {
		if h.mustKnow(grid.ServiceID(id), r) {
			h.overflows[grid.ServiceID(id)] = overflow{first: o.First, next: o.Next}
		}
	}
}
