package host

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// An arrival is the destination's side of a move.
//
// Each replica fetches and verifies its copy by itself (copy.go), so what the group does must never depend on the
// copy: it acts only on observations that the leader has put in the log. The one entry that needs the copy is the takeover,
// and a replica that lacks it waits there. The source keeps the service's final state until the takeover is stable
// (consensus/stable.go), so a copy can be fetched again for as long as the group may depend on that.
type arrival struct {
	move           grid.MoveID
	source         grid.GroupID
	bytes          int64
	bytesPerSecond int64
	load           float64
	paused         bool
	inRounds       bool
	urgent         bool
	state          movestate.Destination
	inLog          bool   // the service is so small that all of it comes as Changes
	through        uint64 // the source's index up to which its writes have come
	recordsFrom    uint64 // see control.Changes
	recordBytes    int    // that the service brings, once it is sealed

	service *service // only its sum is the same on all replicas
	copy    localCopy
}

func (h *Host) onExpect(m *control.Expect) {
	move := grid.MoveID(m.Move)
	if spare, ok := h.reserveDisk(m); !ok {
		h.env.Note("destination full")
		h.giveUp(move, fmt.Sprintf("group %v has only %d MiB of disk to spare", h.env.Group, max(0, spare)>>20))
		return
	}
	h.env.Note("destination expecting")
	a := &arrival{
		move: move, source: grid.GroupID(m.Source), bytes: m.Bytes, bytesPerSecond: m.BytesPerSecond, load: m.Load, inRounds: m.InRounds,
		urgent: m.Urgent, state: movestate.Fetching,
		service: h.newService(grid.ServiceID(m.Service), h.placeByModule(arrivedSpace(move), m.Module)),
	}
	h.arrivals[move], h.tasksChanged = a, true
	h.pinModule(a, m.Module)
	if m.Staged {
		a.state = movestate.FetchingAhead
	} else if !m.InRounds {
		h.reach(a, movestate.AwaitingMirror, control.Ready_NEAR)
	}
}

// reach enters a state, and tells the source.
func (h *Host) reach(a *arrival, state movestate.Destination, word control.Ready_Stage) {
	a.state.Enter(state)
	h.tasksChanged = true
	h.env.Tell(a.source, &control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: uint64(a.move), Stage: word}}})
}

func (h *Host) paceArrival(m *control.Pace) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil {
		return
	}
	a.bytesPerSecond, a.paused, a.urgent, a.load, h.tasksChanged = m.BytesPerSecond, m.Paused, m.Urgent, cmp.Or(m.Load, a.load), true
	if a.state.IsStaged() && !m.Staged {
		h.env.Note("staged move finished")
		a.state.Enter(movestate.Fetching)
	}
}

// arrivalsAt yields the arrivals of these moves that are in a state.
func (h *Host) arrivalsAt(state movestate.Destination, moves []uint64) iter.Seq[*arrival] {
	return func(yield func(*arrival) bool) {
		for _, move := range moves {
			if a := h.arrivals[grid.MoveID(move)]; a != nil && a.state == state && !yield(a) {
				return
			}
		}
	}
}

// advanceArrivals acts on what the leader has heard from the replicas.
func (h *Host) advanceArrivals(observations *control.Observations) {
	for _, p := range observations.Copying {
		if a := h.arrivals[grid.MoveID(p.Move)]; a != nil && a.state <= movestate.Verifying {
			h.tellRegistry(&control.Message{Kind: &control.Message_Progress{Progress: p}})
		}
	}
	for a := range h.arrivalsAt(movestate.FetchingAhead, observations.Staged) {
		h.announceStaged(a)
	}
	for a := range h.arrivalsAt(movestate.Fetching, observations.Near) {
		h.reach(a, movestate.AwaitingMirror, control.Ready_NEAR)
	}
	for a := range h.arrivalsAt(movestate.FinishingCopy, observations.Copied) {
		h.env.Note("destination copied")
		h.reach(a, movestate.Verifying, control.Ready_COPIED)
		if !h.openCopy(a) {
			h.env.Note("copy late")
		}
	}
	for a := range h.arrivalsAt(movestate.Verifying, observations.Verified) {
		h.reach(a, movestate.AwaitingSeal, control.Ready_VERIFIED)
	}
	for _, state := range [...]movestate.Destination{movestate.FetchingAhead, movestate.KeepingFresh, movestate.Verifying, movestate.AwaitingSeal} {
		for a := range h.arrivalsAt(state, observations.Invalid) {
			h.refuseArrival(a, "too few of its replicas have a copy that they can use: the others have yet to fetch one "+
				"from the source, or have one that doesn't match its digest")
		}
	}
	if observations.Applied == 0 {
		return
	}
	for _, move := range inOrder(h.settling) {
		if h.settling[move] <= observations.Applied {
			delete(h.settling, move)
			h.env.Store.Drop(keptSpace(move))
			h.tasksChanged = true
			h.tellRegistry(&control.Message{Kind: &control.Message_Settled{Settled: &control.Settled{Move: uint64(move), Everyone: observations.Everyone}}})
		}
	}
}

func (h *Host) refuseArrival(a *arrival, reason string) {
	h.env.Note("destination gave up")
	a.state.Enter(movestate.Refused)
	a.copy.batches, a.copy.saved, h.tasksChanged = nil, 0, true
	h.giveUp(a.move, reason)
}

func sumOf(seal *control.Seal) store.Sum {
	return store.Sum{Digest: seal.GetDigest(), Bytes: seal.GetBytes(), Keys: seal.GetKeys()}
}

func (h *Host) onMirror(from grid.GroupID, m *control.Mirror) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.state != movestate.AwaitingMirror {
		return
	}
	a.service.sum, a.inLog, h.tasksChanged = sumOf(m.Start), m.NoCopy, true
	if start := m.Start.GetSourceIndex(); a.inLog {
		a.state.Enter(movestate.Verifying)
		a.copy = localCopy{state: copyUnverified, newest: start}
		h.env.Store.StartCopy(a.service.space, start)
	} else {
		a.state.Enter(movestate.FinishingCopy)
		a.through, a.copy.until = start, start
	}
}

// onChanges takes a batch of the source's writes. Each batch says what it adds to the sum, so no old value is read.
// The sum is therefore only a claim, until the replica has read its whole copy back.
func (h *Host) onChanges(from grid.GroupID, m *control.Changes) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.state < movestate.Verifying || a.state >= movestate.Prepared {
		return
	}
	if !h.mayGrowBy(len(m.Pairs)) {
		h.refuseForDisks(a)
		return
	}
	a.service.sum, a.through = a.service.sum.Plus(store.Sum{Digest: m.Digest, Bytes: m.Bytes, Keys: m.Keys}), m.Through
	a.recordsFrom = max(a.recordsFrom, m.RecordsFrom)
	if m.Seal != nil {
		h.seal(a, m.Seal, int(m.RecordBytes))
	}
	if len(m.Pairs) > 0 && a.state.IsFollowing() {
		h.takeBatch(a, m.Pairs)
	}
}

func (h *Host) seal(a *arrival, seal *control.Seal, recordBytes int) {
	if a.service.sum != sumOf(seal) {
		h.env.Note("wrong digest")
		h.refuseArrival(a, "the service's writes don't add up to the digest in the source's seal")
		return
	}
	if !h.mayAdopt(recordBytes) {
		h.env.Note("no room for an arrival's records")
		h.refuseArrival(a, fmt.Sprintf("it has no room in memory for the service's %d bytes of timers, sessions and unanswered calls", recordBytes))
		return
	}
	h.env.Note("destination sealed")
	a.state.Enter(movestate.Prepared)
	a.recordBytes, h.tasksChanged = recordBytes, true
	h.expectCopies(a)
	prepared := &control.Prepared{Move: uint64(a.move), Seal: seal, DestinationIndex: h.env.Index}
	h.tellRegistry(&control.Message{Kind: &control.Message_Prepared{Prepared: prepared}})
}

// takeOver acts on the commit. Calls that came ahead of it are parked, and follow.
func (h *Host) takeOver(move grid.MoveID) {
	a := h.arrivals[move]
	if a == nil {
		panic("host: the registry committed a move that was not expected")
	}
	if a.copy.state != copyVerified {
		panic("host: an entry was applied without the copy that it needs")
	}
	h.env.Note("destination took over")
	h.env.Store.Own(a.service.space)
	h.finals = append(h.finals, a.final(h.env.Index))
	delete(h.arrivals, move)
	h.unpinModule(move)
	h.settling[move], h.tasksChanged = h.env.Index, true
	a.service.resumeClock()
	h.adopt(a.service)
	h.presumeStranded(a.service)
}

// final returns a sealed service as it arrives. A checkpoint of the index at overwrites that.
func (a *arrival) final(at uint64) *store.Duplicate {
	return &store.Duplicate{
		From: a.service.space, To: keptSpace(a.move), At: at, Changes: slices.Clone(a.copy.batches), Sum: a.service.sum, Index: a.through,
	}
}

func (h *Host) abortArrival(move grid.MoveID) {
	if a := h.arrivals[move]; a != nil {
		h.env.Note("partial copy freed")
		h.env.Store.Drop(a.service.space)
		h.dropCopies(move)
		delete(h.arrivals, move)
		h.unpinModule(move)
		h.tasksChanged = true
	}
}
