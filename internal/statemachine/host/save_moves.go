package host

import (
	"maps"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// saveMoves adds both ends of all moves to a checkpoint's message. It returns the batches of each arrival's copy, which are not in that.
func (h *Host) saveMoves(saved *layout.Host) (batches [][][]byte) {
	saved.PumpedAt, saved.Overdrawn, saved.HurriedAt = int64(h.pumpedAt), h.overdrawn, int64(h.hurriedAt)
	for _, move := range inOrder(h.departures) {
		saved.Departures = append(saved.Departures, h.departures[move].save())
	}
	for _, move := range inOrder(h.arrivals) {
		a := h.arrivals[move]
		saved.Arrivals, batches = append(saved.Arrivals, a.save()), append(batches, a.copy.batchesToSave(h))
	}
	for _, move := range inOrder(h.heldCopies) {
		c := h.heldCopies[move]
		saved.HeldCopies = append(saved.HeldCopies, &layout.HeldCopies{Move: uint64(move), Source: uint32(c.source), Ended: c.ended, Waiting: c.waiting.messages})
	}
	saved.Settling, saved.OldCopies = map[uint64]uint64{}, map[uint64]*layout.OldCopy{}
	for _, move := range inOrder(h.settling) {
		if saved.Settling[uint64(move)] = h.settling[move].index; h.settling[move].inLog {
			saved.SettlingInLog = append(saved.SettlingInLog, uint64(move))
		}
	}
	for move, old := range h.oldCopies {
		saved.OldCopies[uint64(move)] = &layout.OldCopy{Space: uint64(old.space), Offer: old.offer.save(), FreeAt: int64(old.freeAt), Sum: layout.SumOf(old.sum)}
	}
	return batches
}

// loadMoves undoes saveMoves. The reader has the batches.
func (h *Host) loadMoves(saved *layout.Host, r *wire.Reader) {
	h.pumpedAt, h.overdrawn, h.hurriedAt = grid.Time(saved.PumpedAt), saved.Overdrawn, grid.Time(saved.HurriedAt)
	for _, d := range saved.Departures {
		h.loadDeparture(d, r)
	}
	for _, a := range saved.Arrivals {
		h.loadArrival(a, mailbox.ReadMessages(r))
	}
	for _, held := range saved.HeldCopies {
		c := &heldCopies{source: grid.GroupID(held.Source), ended: held.Ended}
		for _, message := range held.Waiting {
			h.keepCopy(c, message)
		}
		h.heldCopies[grid.MoveID(held.Move)] = c
	}
	for move, index := range saved.Settling {
		_, inLog := slices.BinarySearch(saved.SettlingInLog, move)
		h.settling[grid.MoveID(move)] = takeover{index, inLog}
	}
	for move, old := range saved.OldCopies {
		h.oldCopies[grid.MoveID(move)] = &oldCopy{space: store.SpaceID(old.Space), offer: loadOffer(old.Offer), freeAt: grid.Time(old.FreeAt), sum: old.Sum.Load()}
	}
}

func (o Offer) save() *layout.Offer {
	return &layout.Offer{Space: uint64(o.Space), Since: o.Since, Bytes: o.Bytes, InRounds: o.InRounds, Mirrored: o.Mirrored, Reader: uint32(o.Reader)}
}

func loadOffer(o *layout.Offer) Offer {
	return Offer{
		Space: store.SpaceID(o.GetSpace()), Since: o.GetSince(), Bytes: o.GetBytes(), InRounds: o.GetInRounds(), Mirrored: o.GetMirrored(),
		Reader: grid.GroupID(o.GetReader()),
	}
}

func (d *departure) save() *layout.Departure {
	return &layout.Departure{
		Move: uint64(d.move), Service: uint32(d.service.id), Destination: uint32(d.destination), State: uint32(d.state), Since: int64(d.since),
		Paused: d.paused, Throttled: d.throttled, Offer: d.offer.save(), Credit: d.credit, Slowed: d.slowed, SentBytes: d.sentBytes, ReportAt: int64(d.reportAt),
		Unacked: d.unacked, Mark: d.mark, MirroredAt: int64(d.mirroredAt), Copied: d.copied.messages, Mirror: d.mirror.save(),
	}
}

func (h *Host) loadDeparture(saved *layout.Departure, r *wire.Reader) {
	id := grid.ServiceID(saved.Service)
	if !h.knows(id) || h.rows[id].service == nil {
		r.Fail()
		return
	}
	d := &departure{
		move: grid.MoveID(saved.Move), service: h.rows[id].service, destination: grid.GroupID(saved.Destination),
		state: min(movestate.Source(saved.State), movestate.Abandoned), since: grid.Time(saved.Since), paused: saved.Paused, offer: loadOffer(saved.Offer),
		credit: saved.Credit, slowed: saved.Slowed, sentBytes: saved.SentBytes, reportAt: grid.Time(saved.ReportAt),
		throttled: saved.Throttled, unacked: saved.Unacked, mark: saved.Mark, mirroredAt: grid.Time(saved.MirroredAt),
	}
	for _, message := range saved.Copied {
		d.copied.add(message)
		d.service.mail.Count(message, +1)
	}
	d.mirror = loadMirror(saved.Mirror, backlogSpace(d))
	h.addDeparture(d)
}

func (m *mirror) save() *layout.Mirror {
	if m == nil {
		return nil
	}
	saved := &layout.Mirror{
		First: m.first, Next: m.next, StoredBytes: m.storedBytes, Open: m.open,
		Delta: layout.SumOf(m.delta), NotedDelta: layout.SumOf(m.notedDelta), RecordsFrom: m.recordsFrom, Notes: m.noted != nil,
	}
	for _, key := range slices.Sorted(maps.Keys(m.noted)) {
		saved.Noted = append(saved.Noted, []byte(key))
	}
	return saved
}

func loadMirror(saved *layout.Mirror, space store.SpaceID) *mirror {
	if saved == nil {
		return nil
	}
	m := &mirror{
		space: space, first: saved.First, next: saved.Next, storedBytes: saved.StoredBytes, open: saved.Open,
		delta: saved.Delta.Load(), notedDelta: saved.NotedDelta.Load(), recordsFrom: saved.RecordsFrom,
	}
	if saved.Notes {
		m.noted = map[string]struct{}{}
		for _, key := range saved.Noted {
			m.noted[string(key)] = struct{}{}
		}
	}
	return m
}

func (a *arrival) save() *layout.Arrival {
	return &layout.Arrival{
		Move: uint64(a.move), Service: uint32(a.service.id), Source: uint32(a.source), State: uint32(a.state),
		Bytes: a.bytes, BytesPerSecond: a.bytesPerSecond, Load: a.load, Urgent: a.urgent, Paused: a.paused, InRounds: a.inRounds, InLog: a.inLog,
		Through: a.through, RecordsFrom: a.recordsFrom, Sum: layout.SumOf(a.service.sum), RecordBytes: int64(a.recordBytes),
		Copy: &layout.LocalCopy{Fetching: a.copy.state == copyFetching, Until: a.copy.until, Newest: a.copy.newest},
	}
}

func (h *Host) loadArrival(saved *layout.Arrival, batches [][]byte) {
	a := &arrival{
		move: grid.MoveID(saved.Move), source: grid.GroupID(saved.Source), state: min(movestate.Destination(saved.State), movestate.Refused),
		bytes: saved.Bytes, bytesPerSecond: saved.BytesPerSecond, load: saved.Load, urgent: saved.Urgent, paused: saved.Paused,
		inRounds: saved.InRounds, inLog: saved.InLog, through: saved.Through, recordsFrom: saved.RecordsFrom, recordBytes: int(saved.RecordBytes),
	}
	a.service = h.newService(grid.ServiceID(saved.Service), h.loadPin(a.move))
	a.service.sum = saved.Sum.Load()
	h.arrivals[a.move] = a
	if !a.inLog && a.state >= movestate.FinishingCopy {
		h.copies[a.move] = a
	}
	h.loadCopy(a, saved.Copy, batches)
}
