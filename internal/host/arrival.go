package host

import (
	"errors"
	"fmt"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/store"
	"meridian/internal/wire"
)

// ErrMissedCopy means that the group has taken over a service of which this replica has no good copy.
// Its peers' later state of that one service would run calls twice, so it needs the whole group's.
var ErrMissedCopy = errors.New("this replica missed the copy of a service that has moved in")

// An arrival is the destination's side of a move.
//
// Each replica fetches its copy by itself, so what the group does must never depend on the copy: it acts
// only on facts that the leader has put in the log. A replica whose copy is missing, or doesn't match the
// source's digest, is hollow. It goes through the same steps, is not counted, and stops at the commit.
type arrival struct {
	move           grid.MoveID
	source         grid.GroupID
	bytes          int64
	bytesPerSecond int64
	paused         bool
	copied         bool
	sealed         bool
	checkedAt      uint64 // the index at which digests were compared, until enough replicas are past it

	// These are this replica's own.
	service *service
	missing bool // it has no copy
	hollow  bool // that, or the copy didn't match the last digest
}

func (h *Host) onExpect(m *control.Expect) {
	move := grid.MoveID(m.Move)
	reserved := m.Bytes
	for _, a := range h.arrivals {
		reserved += a.bytes
	}
	// A quarter more, for compactions and for what the service writes meanwhile.
	if reserved+reserved/4+h.limits.MinFreeBytes.Get() > h.freeBytes {
		h.env.Note("destination full")
		h.giveUp(move, fmt.Sprintf("group %v has only %d MiB of disk free", h.env.Group, h.freeBytes>>20))
		return
	}
	h.env.Note("destination expecting")
	a := &arrival{
		move: move, source: grid.GroupID(m.Source), bytes: m.Bytes, bytesPerSecond: m.BytesPerSecond,
		service: h.newService(grid.ServiceID(m.Service), arrivedSpace(move)),
	}
	h.arrivals[move], h.choresChanged = a, true
	if m.Small {
		a.copied = true
		h.tellReady(a, false)
	}
}

func (h *Host) tellReady(a *arrival, checked bool) {
	h.env.Tell(a.source, &control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: uint64(a.move), Checked: checked}}})
}

func (h *Host) paceArrival(m *control.Pace) {
	if a := h.arrivals[grid.MoveID(m.Move)]; a != nil {
		a.bytesPerSecond, a.paused, h.choresChanged = m.BytesPerSecond, m.Paused, true
	}
}

// advanceArrivals acts on what the leader has heard from the replicas.
func (h *Host) advanceArrivals(facts *control.Facts) {
	for _, p := range facts.Copying {
		if a := h.arrivals[grid.MoveID(p.Move)]; a != nil && !a.copied {
			h.tellRegistry(&control.Message{Kind: &control.Message_Progress{Progress: p}})
		}
	}
	for _, move := range facts.Copied {
		if a := h.arrivals[grid.MoveID(move)]; a != nil && !a.copied {
			h.openCopy(a)
			h.tellReady(a, false)
		}
	}
	if facts.Applied == 0 {
		return
	}
	for _, move := range inOrder(h.arrivals) {
		if a := h.arrivals[move]; a.checkedAt != 0 && a.checkedAt <= facts.Applied {
			a.checkedAt, h.choresChanged = 0, true
			h.tellReady(a, true)
		}
	}
	for _, move := range inOrder(h.settling) {
		if h.settling[move] <= facts.Applied {
			delete(h.settling, move)
			h.choresChanged = true
			h.tellRegistry(&control.Message{Kind: &control.Message_Settled{Settled: &control.Settled{Move: uint64(move), Everyone: facts.Everyone}}})
		}
	}
}

// openCopy takes this replica's copy from the disk. Its records are read now, and kept up with each batch
// of changes, so that nothing is left to load during the freeze.
func (h *Host) openCopy(a *arrival) {
	h.env.Note("destination copied")
	a.copied, h.choresChanged = true, true
	progress, err := h.env.Store.Arrived(a.service.space)
	switch {
	case err != nil:
		h.env.Fail(err)
	case !progress.Done:
		h.env.Note("hollow: no copy")
		a.missing, a.hollow = true, true
	default:
		a.service.sum = progress.Sum
		a.service.loadRecords()
	}
}

func (h *Host) onChanges(from grid.GroupID, m *control.Changes) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || !a.copied {
		return
	}
	if !a.missing {
		a.service.applyChanges(m.Pairs)
	}
	if m.Check != nil {
		h.compare(a, m.Check)
		if a.checkedAt == 0 { // or slow replicas would never be past the last of the repeated checks
			a.checkedAt, h.choresChanged = h.env.Index, true
		}
	}
	if m.Seal != nil {
		h.env.Note("destination sealed")
		h.compare(a, m.Seal)
		a.sealed = true
		h.choresChanged = h.choresChanged || a.hollow
		prepared := &control.Prepared{Move: m.Move, Seal: m.Seal, DestinationIndex: h.env.Index}
		h.tellRegistry(&control.Message{Kind: &control.Message_Prepared{Prepared: prepared}})
	}
}

// applyChanges also leaves the keys that the service is using in the cache, ready for its first calls.
func (s *service) applyChanges(pairs []byte) {
	st := s.crew.store
	for r := wire.Read(pairs); r.More(); {
		key, present, value := r.Bytes(), r.Bool(), r.Bytes()
		if len(key) == 0 {
			return
		}
		if present {
			s.sum = s.sum.Plus(st.Put(s.space, key, value))
		} else {
			s.sum = s.sum.Plus(st.Delete(s.space, key))
		}
		if key[0] >= tagCallee {
			var sum store.Sum
			if present {
				sum = store.SumOf(key, value)
			}
			s.restore(key, value, sum)
		}
	}
}

// compare checks the copy. One that was fetched late may be ahead of the first check, and match a later one.
func (h *Host) compare(a *arrival, want *control.Seal) {
	hollow := a.missing || a.service.sum != store.Sum{Digest: want.Digest, Bytes: want.Bytes, Keys: want.Keys}
	if hollow && !a.hollow {
		h.env.Note("hollow: wrong digest")
	}
	if hollow != a.hollow {
		a.hollow, h.choresChanged = hollow, true
	}
}

// takeOver acts on the commit. Calls that came ahead of it are parked, and follow.
func (h *Host) takeOver(move grid.MoveID) {
	a := h.arrivals[move]
	if a == nil {
		panic("host: the registry committed a move that was not expected")
	}
	if a.hollow {
		h.env.Fail(ErrMissedCopy)
		return
	}
	h.env.Note("destination took over")
	delete(h.arrivals, move)
	h.settling[move], h.choresChanged = h.env.Index, true
	a.service.resumeClock()
	h.adopt(a.service)
}

func (h *Host) abortArrival(move grid.MoveID) {
	if a := h.arrivals[move]; a != nil {
		h.env.Note("partial copy freed")
		h.env.Store.Drop(a.service.space)
		delete(h.arrivals, move)
		h.choresChanged = true
	}
}
