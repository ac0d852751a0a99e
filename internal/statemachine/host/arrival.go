package host

import (
	"fmt"
	"iter"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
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
	stage          arrivalStage
	inLog          bool   // the service is so small that all of it comes as Changes
	through        uint64 // the source's index up to which its writes have come
	recordBytes    int    // that the service brings, once it is sealed

	service *service // only its sum is the same on all replicas
	copy    localCopy
}

type arrivalStage uint8

const (
	expecting      arrivalStage = iota // the replicas are fetching rounds, if there are to be any
	awaitingMirror                     // the source has been told that little is left
	finishingCopy                      // the replicas are bringing their copies up to the mirror's start
	verifying                          // the source's writes are being applied, and the replicas verify their copies
	awaitingSeal                       // enough of them have
	sealed                             // the registry has been told that the move is prepared
	refused                            // the registry has been asked to abort
)

// following reports whether the source's writes are arriving through the log, or all have.
func (a *arrival) following() bool { return verifying <= a.stage && a.stage <= sealed }

func (h *Host) onExpect(m *control.Expect) {
	move := grid.MoveID(m.Move)
	reserved := m.Bytes
	for _, a := range h.arrivals {
		reserved += a.bytes
	}
	// A quarter more, for compactions and for what the service writes meanwhile.
	if spare := h.disk.usage().Spare(diskspace.Growth); reserved+reserved/4 > spare {
		h.env.Note("destination full")
		h.giveUp(move, fmt.Sprintf("group %v has only %d MiB of disk to spare", h.env.Group, max(0, spare)>>20))
		return
	}
	h.env.Note("destination expecting")
	a := &arrival{
		move: move, source: grid.GroupID(m.Source), bytes: m.Bytes, bytesPerSecond: m.BytesPerSecond, load: m.Load, inRounds: m.InRounds,
		service: h.newService(grid.ServiceID(m.Service), h.placeByModule(arrivedSpace(move), m.Module)),
	}
	h.arrivals[move], h.tasksChanged = a, true
	h.pinModule(a, m.Module)
	if !m.InRounds {
		h.reach(a, awaitingMirror, control.Ready_NEAR)
	}
}

// reach enters a stage, and tells the source.
func (h *Host) reach(a *arrival, stage arrivalStage, word control.Ready_Stage) {
	a.stage, h.tasksChanged = stage, true
	h.env.Tell(a.source, &control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: uint64(a.move), Stage: word}}})
}

func (h *Host) paceArrival(m *control.Pace) {
	if a := h.arrivals[grid.MoveID(m.Move)]; a != nil {
		a.bytesPerSecond, a.paused, h.tasksChanged = m.BytesPerSecond, m.Paused, true
	}
}

// arrivalsAt yields the arrivals of these moves that are at a stage.
func (h *Host) arrivalsAt(stage arrivalStage, moves []uint64) iter.Seq[*arrival] {
	return func(yield func(*arrival) bool) {
		for _, move := range moves {
			if a := h.arrivals[grid.MoveID(move)]; a != nil && a.stage == stage && !yield(a) {
				return
			}
		}
	}
}

// advanceArrivals acts on what the leader has heard from the replicas.
func (h *Host) advanceArrivals(observations *control.Observations) {
	for _, p := range observations.Copying {
		if a := h.arrivals[grid.MoveID(p.Move)]; a != nil && a.stage <= verifying {
			h.tellRegistry(&control.Message{Kind: &control.Message_Progress{Progress: p}})
		}
	}
	for a := range h.arrivalsAt(expecting, observations.Near) {
		h.reach(a, awaitingMirror, control.Ready_NEAR)
	}
	for a := range h.arrivalsAt(finishingCopy, observations.Copied) {
		h.env.Note("destination copied")
		h.reach(a, verifying, control.Ready_COPIED)
		if !h.openCopy(a) {
			h.env.Note("copy late")
		}
	}
	for a := range h.arrivalsAt(verifying, observations.Verified) {
		h.reach(a, awaitingSeal, control.Ready_VERIFIED)
	}
	for _, stage := range [...]arrivalStage{verifying, awaitingSeal} {
		for a := range h.arrivalsAt(stage, observations.Invalid) {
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
	a.stage, a.copy.batches, a.copy.saved, h.tasksChanged = refused, nil, 0, true
	h.giveUp(a.move, reason)
}

func sumOf(seal *control.Seal) store.Sum {
	return store.Sum{Digest: seal.GetDigest(), Bytes: seal.GetBytes(), Keys: seal.GetKeys()}
}

func (h *Host) onMirror(from grid.GroupID, m *control.Mirror) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.stage != awaitingMirror {
		return
	}
	a.service.sum, a.inLog, h.tasksChanged = sumOf(m.Start), m.NoCopy, true
	if start := m.Start.GetSourceIndex(); a.inLog {
		a.stage, a.copy = verifying, localCopy{state: copyUnverified, newest: start}
		h.env.Store.StartCopy(a.service.space, start)
	} else {
		a.stage, a.through, a.copy.until = finishingCopy, start, start
	}
}

// onChanges takes a batch of the source's writes. Each batch says what it adds to the sum, so no old value is read.
// The sum is therefore only a claim, until the replica has read its whole copy back.
func (h *Host) onChanges(from grid.GroupID, m *control.Changes) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.stage < verifying || a.stage >= sealed {
		return
	}
	if !h.mayGrowBy(len(m.Pairs)) {
		h.refuseForDisks(a)
		return
	}
	a.service.sum, a.through = a.service.sum.Plus(store.Sum{Digest: m.Digest, Bytes: m.Bytes, Keys: m.Keys}), m.Through
	if m.Seal != nil {
		h.seal(a, m.Seal, int(m.RecordBytes))
	}
	if len(m.Pairs) > 0 && a.following() {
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
	a.stage, a.recordBytes, h.tasksChanged = sealed, recordBytes, true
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
