package arrival

import (
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// Save adds all moves to a checkpoint's message. It returns the batches of each arrival's copy, which are not in that.
func (e *End) Save(saved *layout.Host) (batches [][][]byte) {
	for _, move := range movestate.InOrder(e.arrivals) {
		a := e.arrivals[move]
		saved.Arrivals, batches = append(saved.Arrivals, a.save()), append(batches, a.copy.batchesToSave(e.limits))
	}
	for _, move := range movestate.InOrder(e.heldCopies) {
		c := e.heldCopies[move]
		saved.HeldCopies = append(saved.HeldCopies, &layout.HeldCopies{Move: uint64(move), Source: uint32(c.source), Ended: c.ended, Waiting: c.waiting.Messages})
	}
	saved.Settling = map[uint64]uint64{}
	for _, move := range movestate.InOrder(e.settling) {
		if saved.Settling[uint64(move)] = e.settling[move].index; e.settling[move].inLog {
			saved.SettlingInLog = append(saved.SettlingInLog, uint64(move))
		}
	}
	return batches
}

// An Aside keeps what is this replica's own while a host is saved and loaded with no checkpoint. It is empty after a real one.
type Aside struct {
	copies map[grid.MoveID]localCopy
	finals []*store.Duplicate
}

// SetAside comes before such a Save, which would take the copies' batches for written.
func (e *End) SetAside() Aside {
	aside := Aside{map[grid.MoveID]localCopy{}, e.finals}
	for move, a := range e.arrivals {
		aside.copies[move], a.copy.batches, a.copy.saved = a.copy, nil, 0
	}
	return aside
}

// Load undoes Save. The reader has the batches.
func (e *End) Load(saved *layout.Host, r *wire.Reader, aside Aside, newService func(grid.ServiceID, store.SpaceID) Service) {
	e.finals = aside.finals
	for _, one := range saved.Arrivals {
		batches, a := mailbox.ReadMessages(r), loadArrival(one)
		a.Space = e.modules.LoadPin(a.move)
		a.Service = newService(grid.ServiceID(one.Service), a.Space)
		e.arrivals[a.move] = a
		if !a.inLog && a.State >= movestate.FinishingCopy {
			e.copies[a.move] = a
		}
		e.loadCopy(a, one.Copy, batches, aside)
	}
	for _, held := range saved.HeldCopies {
		c := &heldCopies{source: grid.GroupID(held.Source), ended: held.Ended}
		for _, message := range held.Waiting {
			e.keepCopy(c, message)
		}
		e.heldCopies[grid.MoveID(held.Move)] = c
	}
	for move, index := range saved.Settling {
		_, inLog := slices.BinarySearch(saved.SettlingInLog, move)
		e.settling[grid.MoveID(move)] = takeover{index, inLog}
	}
}

func (a *Arrival) save() *layout.Arrival {
	return &layout.Arrival{
		Move: uint64(a.move), Service: uint32(a.Service.ID()), Source: uint32(a.source), State: uint32(a.State),
		Bytes: a.bytes, BytesPerSecond: a.bytesPerSecond, Load: a.load, Urgent: a.urgent, Paused: a.paused, InRounds: a.inRounds, InLog: a.inLog,
		Through: a.through, RecordsFrom: a.recordsFrom, Sum: layout.SumOf(a.sum), RecordBytes: int64(a.recordBytes),
		Copy: &layout.LocalCopy{Fetching: a.copy.state == copyFetching, Until: a.copy.until, Newest: a.copy.newest},
	}
}

func loadArrival(saved *layout.Arrival) *Arrival {
	return &Arrival{
		move: grid.MoveID(saved.Move), source: grid.GroupID(saved.Source), State: min(movestate.Destination(saved.State), movestate.Refused),
		bytes: saved.Bytes, bytesPerSecond: saved.BytesPerSecond, load: saved.Load, urgent: saved.Urgent, paused: saved.Paused,
		inRounds: saved.InRounds, inLog: saved.InLog, through: saved.Through, recordsFrom: saved.RecordsFrom, recordBytes: int(saved.RecordBytes),
		sum: saved.Sum.Load(),
	}
}

// batchesToSave is called when a checkpoint is begun, and so the one before it is on the disk. The batches that are held are
// saved, since a replica must be able to reach from its own disk any index that it has once applied.
func (c *localCopy) batchesToSave(l *limits.Move) [][]byte {
	if c.state == copyFetching {
		return c.batches
	}
	if c.whole = c.whole && c.state == copyUnverified && !l.RoundsAboveBytes.Exceeded(c.heldBytes); !c.whole {
		c.batches = slices.Delete(c.batches, 0, c.saved)
	}
	c.saved = len(c.batches)
	return nil
}

// loadCopy reads what save has written. Only the copy's own record can say that it is complete, or verified: it may
// have been erased since, or come from another replica than the saved state did.
func (e *End) loadCopy(a *Arrival, saved *layout.LocalCopy, batches [][]byte, aside Aside) {
	if a.inLog {
		a.copy.state = copyVerified
		a.Service.LoadRecords()
		return
	}
	fetching := saved.GetFetching()
	a.copy = localCopy{until: saved.GetUntil(), newest: saved.GetNewest(), batches: batches}
	for _, pairs := range a.copy.batches {
		a.copy.heldBytes += int64(len(pairs))
	}
	if kept, reloading := aside.copies[a.move]; reloading {
		if a.copy = kept; kept.state != copyFetching {
			a.Service.LoadRecords()
		}
		return
	}
	if a.State.IsFollowing() && !e.openCopy(a) && !fetching {
		e.env.Note("copy lost")
		e.fetchAnew(a)
	}
	a.copy.whole = a.copy.whole && fetching
}
