package host

import (
	"encoding/binary"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/mailbox"
)

// A row is what this group knows of one service, wherever it runs.
type row struct {
	grid.Route // Epoch is 0 until the registry has told us
	deleted    bool
	lost       bool   // it was deleted on a group that was then retired as dead, perhaps with some of its calls
	revivals   uint32 // see revival.go
	address    string
	access     *access
	service    *service // if this group is the owner
	notice     *notice  // of its backlog, or nil
}

func (h *Host) knows(id grid.ServiceID) bool { return int(id) < len(h.rows) && h.rows[id].Epoch != 0 }

// Deliver implements machine.Logic. It is the one way into a mailbox: calls to self come through it too.
func (h *Host) Deliver(message []byte) {
	kind, to, epoch, rest := grid.Header(message)
	switch kind {
	case grid.KindAskAfter:
		h.onAskAfter(message)
		return
	case grid.KindStandsStill:
		h.onStandsStill(message)
		return
	}
	if !h.knows(to) || epoch > h.rows[to].Epoch {
		h.park(to, message)
		return
	}
	r := &h.rows[to]
	if r.service == nil {
		h.forward(r, message)
		return
	}
	s := r.service
	small := 2*s.mail.Bytes()+mailbox.Charge(message) <= h.waitingReserve() // then it makes no difference what others have waiting
	if fields := wire.Read(rest); kind != grid.KindClientCall {
		from := grid.ServiceID(fields.Uint())
		switch {
		case !h.knowsSender(from, message):
			return
		case kind == grid.KindInquiry && !h.knowsInquirer(from, message):
			return
		case kind == grid.KindNoRoom:
			h.noticeOf(from).noRoomUntil = h.env.Now.Add(h.limits.NoticeTTL.Use())
			return
		case kind.HasBacklog():
			h.noteBacklog(from, grid.ReadBacklog(&fields))
		case kind == grid.KindCall && !small && s.nearlyFull(h.waitingPool()):
			h.desk().send(&grid.Message{Kind: grid.KindBacklog, To: from, From: to, Backlog: s.backlog(true)})
		}
	} else if !h.admitsClient(r, message, rest) {
		return
	}
	if kind == grid.KindBacklog {
		return
	}
	if small && len(h.overflows) == 0 {
		h.post(s, message)
	} else if endsCall(kind) {
		h.postOutcome(s, message)
	} else if message = s.fit(message); message != nil {
		h.post(s, message)
	}
}

// knowsSender parks a message whose sender is so new that we couldn't route an answer to it.
func (h *Host) knowsSender(from grid.ServiceID, message []byte) bool {
	known := h.knows(from)
	if !known {
		h.park(from, message)
	}
	return known
}

// parked holds messages that wait for news from the registry. Those that wait for one row are charged as if to a service.
type parked struct {
	messages [][]byte
	bytes    int
}

func (p *parked) add(message []byte) {
	p.messages, p.bytes = append(p.messages, message), p.bytes+mailbox.Charge(message)
}

// park keeps a message from a sender that has heard from the registry sooner than we have.
func (h *Host) park(awaited grid.ServiceID, message []byte) {
	held := h.parked[awaited].bytes
	if grid.Kind(message[0]) == grid.KindOutcome {
		held = h.parkedBytes // it loses nothing on the disk, and any number of rows may be awaited
	}
	if message = h.fit(message, held, h.waitingPool()); message != nil {
		h.env.Note("parked")
		h.keepParked(awaited, slices.Clone(message))
	}
}

func (h *Host) keepParked(awaited grid.ServiceID, message []byte) {
	p := h.parked[awaited]
	p.add(message)
	h.parked[awaited] = p
	h.parkedBytes += mailbox.Charge(message)
}

// forward sends a message on with our higher epoch. Epochs only rise, so nothing loops. A client's call
// is in nobody's custody, so it is simply turned back with the new route. On the stream, the message counts as sent by
// the service that it is for, so that a whole mailbox takes no more turns than one sender.
func (h *Host) forward(r *row, message []byte) {
	if grid.Kind(message[0]) == grid.KindClientCall {
		h.desk().refuse(message, grid.Moved)
		return
	}
	_, to, _, _ := grid.Header(message)
	if isEncodedStub(message) {
		h.addToOverflow(to, message)
		return
	}
	h.env.Note("forwarded")
	h.meters.forwarded++
	h.message = grid.Restamp(h.message[:0], message, r.Epoch)
	h.env.SendFor(to, r.Owner, h.message)
	h.env.Streams.Hurry(r.Owner)
}

// send routes a new message toward the owner that we know of.
func (w *shard) send(m *grid.Message) {
	r := &w.host.rows[m.To]
	m.Epoch = r.Epoch
	w.sent.add(uint16(r.Owner), m.From, m.Append(w.sent.data))
}

func (h *Host) onRows(m *control.Rows) {
	h.version = max(h.version, m.Version)
	for _, change := range m.Rows {
		h.onRow(change)
	}
}

func (h *Host) onRow(change *control.Row) {
	id := grid.ServiceID(change.Service)
	route := grid.Route{Owner: grid.GroupID(change.Owner), Epoch: grid.Epoch(change.Epoch)}
	if h.knows(id) && route.Epoch < h.rows[id].Epoch {
		return
	}
	h.observeRow(id, route)
	h.countLiving(id, -1)
	r := h.setRow(id, route, change.Address, change.Deleted)
	r.revivals = change.Revivals
	h.saveRow(id, r)
	h.changeAccess(id, change.Access)
	switch mine := r.Owner == h.env.Group; {
	case !mine && r.service != nil:
		h.depart(r.service)
	case mine && r.service == nil && r.Epoch == 1:
		h.create(id, change)
	case mine && r.service == nil && r.deleted && change.Move == 0:
		h.recreateDeleted(id, r.Epoch)
	case mine && r.service == nil && change.Move == 0:
		h.revive(id, change)
	case mine && r.service == nil:
		h.takeOver(grid.MoveID(change.Move))
	}
	if s := r.service; s != nil {
		if len(change.Module) == len(s.module) && !s.frozen() { // only its access can change during a move
			s.module, s.unsaved = moduleHash(change.Module), true
		}
		if r.deleted && !s.deleted {
			h.bury(s)
		}
		s.hasten() // it has new code, or a new group
	}
	h.countLiving(id, +1)
	h.deliverCopies(grid.MoveID(change.Move))
	h.unpark(id)
}

// countLiving counts a service in or out of those that divide the group's memory, if it is one of them.
func (h *Host) countLiving(id grid.ServiceID, sign int) {
	if h.knows(id) && h.rows[id].service != nil && !h.rows[id].deleted {
		h.living += sign
	}
}

func (h *Host) unpark(id grid.ServiceID) {
	parked := h.parked[id]
	delete(h.parked, id)
	h.parkedBytes -= parked.bytes
	for _, message := range parked.messages {
		h.Deliver(message)
	}
}

func (h *Host) setRow(id grid.ServiceID, route grid.Route, address string, deleted bool) *row {
	if missing := int(id) + 1 - len(h.rows); missing > 0 {
		h.rows = append(h.rows, make([]row, missing)...)
	}
	r := &h.rows[id]
	if r.Epoch == 0 {
		r.address = address
		h.tenants.setAccess(r, nil)
		h.ids[address] = id
	} else if h.owned[r.Owner]--; h.owned[r.Owner] == 0 {
		delete(h.owned, r.Owner)
	}
	h.owned[route.Owner]++
	h.roll.add(route.Owner)
	if r.notice != nil && route != r.Route {
		*r.notice = notice{} // it was of the old owner
	}
	r.Route, r.deleted = route, deleted
	return r
}

func (h *Host) saveRow(id grid.ServiceID, r *row) {
	h.key = binary.BigEndian.AppendUint32(h.key[:0], uint32(id))
	h.value = append(appendFlagged(wire.Bool(wire.Uint(wire.Uint(h.value[:0], r.Owner), r.Epoch), r.deleted), r.lost, uint64(r.revivals)), r.address...)
	h.env.Store.Set(tableSpace, h.key, h.value)
}

func (h *Host) loadRows() {
	h.env.Store.Scan(tableSpace, nil, nil, func(key, value []byte) bool {
		if len(key) > rowKeyBytes {
			h.loadTenancy(key, value)
			return true
		}
		r := wire.Read(value)
		route, deleted := grid.Route{Owner: grid.GroupID(r.Uint()), Epoch: grid.Epoch(r.Uint())}, r.Bool()
		lost, revivals := readFlagged(&r)
		loaded := h.setRow(grid.ServiceID(binary.BigEndian.Uint32(key)), route, string(r.Rest()), deleted)
		loaded.lost, loaded.revivals = lost, uint32(revivals)
		return true
	})
}

// setService gives a row its service, or with nil takes that away.
func (h *Host) setService(id grid.ServiceID, s *service) {
	h.rows[id].service = s
	if i, listed := slices.BinarySearch(h.own, id); s != nil && !listed {
		h.own = slices.Insert(h.own, i, id)
	} else if s == nil && listed {
		h.own = slices.Delete(h.own, i, i+1)
	}
}

// services yields those that this group owns, in order. Some may come or go meanwhile.
func (h *Host) services(yield func(*service) bool) {
	for i := 0; i < len(h.own); {
		id := h.own[i]
		if !yield(h.rows[id].service) {
			return
		}
		if i < len(h.own) && h.own[i] == id {
			i++
		} else {
			i, _ = slices.BinarySearch(h.own, id+1)
		}
	}
}

// appendFlagged encodes a flag and a number as one field, which for the number 0 is a wire.Bool.
func appendFlagged(b []byte, flag bool, number uint64) []byte {
	if flag {
		return wire.Uint(b, number<<1|1)
	}
	return wire.Uint(b, number<<1)
}

func readFlagged(r *wire.Reader) (flag bool, number uint64) {
	both := r.Uint()
	return both&1 != 0, both >> 1
}
