package host

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/arrival"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/layout"
	"meridian/internal/storage/store"
)

// This file joins the services to package arrival, which is the destination's end of a move.

// Arrivals is for the replica, which fetches and verifies their copies between entries.
func (h *Host) Arrivals() *arrival.End { return &h.arrivals }

// A newcomer implements arrival.Service.
type newcomer struct{ *service }

func (s newcomer) LoadRecords()                             { s.loadRecords() }
func (s newcomer) Restore(key, value []byte, sum store.Sum) { s.restore(key, value, sum) }

func (h *Host) onExpect(m *control.Expect) {
	s := h.newService(grid.ServiceID(m.Service), keyspace.Arrived(grid.MoveID(m.Move)))
	if h.arrivals.Expect(m, newcomer{s}) && !h.toldMoving {
		h.tasksChanged = true
	}
}

// takeOver acts on the commit. Calls that came ahead of it are parked, and follow.
func (h *Host) takeOver(move grid.MoveID) {
	arrived, sum := h.arrivals.TakeOver(move)
	s := arrived.(newcomer).service
	s.sum = sum
	s.resumeClock()
	h.adopt(s)
	h.presumeStranded(s)
}

func (h *Host) onHeld(from grid.GroupID, m *control.Held) {
	if h.arrivals.OnHeld(from, m) {
		h.deliverCopies(grid.MoveID(m.Move))
	}
}

// deliverCopies does nothing unless the move has been committed to this group. The service may since have left again.
func (h *Host) deliverCopies(move grid.MoveID) {
	source, copies := h.arrivals.TakeHeld(move)
	for _, message := range copies {
		if !isClientCall(message) {
			h.env.Note("copy delivered")
			h.Receive(source, message)
		} else if !h.strays(move, message) {
			h.env.Note("copy delivered")
			h.deliver(message, true)
		}
	}
}

// strays reports whether a copy could run in a service that the move has not brought. The source doesn't speak for the clients
// of those. If it is only that the service has left and come back, the gateway sends the call again.
func (h *Host) strays(move grid.MoveID, message []byte) bool {
	_, to, epoch, _ := grid.Header(message)
	if !h.knows(to) || epoch > h.rows[to].Epoch {
		return true
	}
	s := h.rows[to].service
	return s != nil && !keyspace.ArrivedBy(s.space, move)
}

// endCopiesFrom is for a source that has been retired, and so can't say which copy was its last. The registry has
// decided all its moves before that.
func (h *Host) endCopiesFrom(source grid.GroupID) {
	for _, move := range h.arrivals.HeldFrom(source) {
		h.onHeld(source, &control.Held{Move: uint64(move), Last: true})
	}
}

// carriedBy returns the services' messages that one message on a stream stands for.
func carriedBy(message []byte) [][]byte {
	if m, err := control.Decode(message); err == nil {
		return m.GetHeld().GetMessages()
	}
	return [][]byte{message}
}

// loadArrivals is given a reader that has the batches of their copies.
func (h *Host) loadArrivals(saved *layout.Host, r *wire.Reader, aside arrival.Aside) {
	h.arrivals.Load(saved, r, aside, func(id grid.ServiceID, space store.SpaceID) arrival.Service { return newcomer{h.newService(id, space)} })
}
