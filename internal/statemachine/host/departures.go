package host

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/departure"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// This file joins the services to package departure, which is the source's end of a move.

func (s *service) frozen() bool { return s.leaving != nil && s.leaving.State.IsFrozen() }

// mirrored reports whether the service's writes are recorded for a move.
func (s *service) mirrored() bool { return s.leaving != nil && s.leaving.IsMirrored() }

// tracked reports whether a record that is removed must leave a deletion even if this replica never stored it. Another
// replica's checkpoint may have had it, and have been copied.
func (s *service) tracked() bool { return s.leaving != nil && s.leaving.MayBeCopied() }

func (s *service) slowed() bool { return s.leaving != nil && s.leaving.IsOutOfCredit() }

// size is about that of the service's space. Unlike that, it is the same on all replicas at every index.
func (s *service) size() int64 {
	return s.data.Bytes + s.SavedBytes + s.retries.BodyBytes() + s.Watermarks.Bytes + s.Overdue.Bytes + s.retainedBytes
}

// A leaver implements departure.Service.
type leaver struct{ *service }

func (s leaver) Space() store.SpaceID   { return s.space }
func (s leaver) Mail() *mailbox.Mailbox { return &s.mail }
func (s leaver) Size() int64            { return s.size() }
func (s leaver) Save() store.Sum        { return s.savedSum() }
func (s leaver) UpdateTimes()           { s.updateTimes() }

func (s leaver) Records() (count, bytes int) {
	return s.incoming.Len() + s.sessions.Len() + s.outgoing.Len(), s.account.Total()
}

func (s leaver) Freeze() {
	s.shard.host.announce(s.service) // it may never hear that it has lost the service
	s.delist()
	s.mail.EndLines()
}

func (s leaver) ShutOutBytes() (bytes int) {
	for i, sum := 0, 0; i < s.mail.Clients.Len(); i++ {
		call := s.mail.Clients.At(i)
		sum += mailbox.Charge(call)
		if _, _, _, fields := grid.Header(call); !s.shard.host.rows[s.id].access.admitsCaller(grid.CallerOf(fields)) && !s.hasRun(call) {
			bytes = sum
		}
	}
	return bytes
}

func (h *Host) onBegin(m *control.Begin) {
	id := grid.ServiceID(m.Service)
	if !h.knows(id) || h.rows[id].service == nil || h.rows[id].service.leaving != nil {
		h.tellRegistry(movestate.GiveUp(grid.MoveID(m.Move), "the source doesn't run the service"))
		return
	}
	h.env.Note("source began")
	s := h.rows[id].service
	for s.deletion != nil { // a move needs the space to stay the same
		h.buryPage(s)
	}
	s.leaving = h.departures.Begin(m, leaver{s})
}

func (h *Host) abortDeparture(move grid.MoveID) {
	if s, stays := h.departures.Abort(move).(leaver); stays {
		s.leaving = nil
		s.hasten()
		s.enlist()
	}
}

// depart acts on the commit: it sends on all that was held and not copied, oldest first.
func (h *Host) depart(s *service) {
	if !s.frozen() {
		panic("host: the registry gave away a service that was not frozen")
	}
	h.env.Note("source left")
	r := &h.rows[s.id]
	h.setService(s.id, nil)
	h.disown(s)
	s.leaving.DropOriginals()
	s.mail.Drain(func(message []byte) {
		if _, behind := h.overflows[s.id]; behind && settlesCalls(message) {
			h.addToOverflow(s.id, message) // spilled calls go that way, and would be rejected if it passed them
			return
		}
		h.forward(r, message)
	})
	h.announceDeparture(s)
	h.departures.Leave(s.leaving, s.sum)
}

func (h *Host) loadDepartures(saved *layout.Host, r *wire.Reader) {
	h.departures.Load(saved)
	for _, d := range saved.Departures {
		if id := grid.ServiceID(d.Service); h.knows(id) && h.rows[id].service != nil {
			s := h.rows[id].service
			s.leaving = h.departures.Resume(d, leaver{s})
		} else {
			r.Fail()
		}
	}
}

// hurries reports whether this entry is to run no handlers, because it sends or takes a seal, and a frozen service waits for its output.
// Their calls run in the next, which follows at once. While seals keep coming, most entries run their handlers all the same.
func (h *Host) hurries(observations *control.Observations) bool {
	hasSeal := h.departures.WillFreeze(observations) || h.arrivals.HasTakenSeal()
	if !hasSeal || h.hurriedAt == h.env.Before || !h.env.Limits.Move.HurryInterval.Reached(h.env.Now.Sub(h.hurriedAt)) {
		return false
	}
	h.hurriedAt = h.env.Now
	return true
}

// Departures is for the replica to read, between entries.
func (h *Host) Departures() *departure.End { return &h.departures }
