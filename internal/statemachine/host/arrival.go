package host

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A destinationEnd is the part of a host that takes services in.
type destinationEnd struct {
	host   *Host
	env    *machine.Env
	limits *limits.Move

	arrivals   map[grid.MoveID]*arrival
	copies     map[grid.MoveID]*arrival // those that each replica fetches, from the start of their mirrors
	heldCopies map[grid.MoveID]*heldCopies
	settling   map[grid.MoveID]takeover
	finals     []*store.Duplicate // see TakeFinals
	sealedAt   uint64             // the last entry that has brought a seal, since the host was loaded
	hurriedAt  grid.Time          // see hurries
}

func newDestinationEnd(h *Host) destinationEnd {
	return destinationEnd{
		host: h, env: h.env, limits: h.moves,
		arrivals: map[grid.MoveID]*arrival{}, copies: map[grid.MoveID]*arrival{}, heldCopies: map[grid.MoveID]*heldCopies{}, settling: map[grid.MoveID]takeover{},
	}
}

// A takeover is a committed move that is not yet settled.
type takeover struct {
	index uint64
	inLog bool
}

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
	inLog          bool   // all of it comes as Changes, so there is no copy: see inlog.go
	through        uint64 // the source's index up to which its writes have come
	recordsFrom    uint64 // see control.Changes; in the log, the index at which the mirror started
	recordBytes    int    // that the service brings, once it is sealed

	service *service // only its sum is the same on all replicas
	copy    localCopy
}

// isFetched reports whether the replicas have anything to do for it.
func (a *arrival) isFetched() bool {
	return a.inRounds || !a.inLog && a.state >= movestate.FinishingCopy
}

func (e *destinationEnd) onExpect(m *control.Expect) {
	move := grid.MoveID(m.Move)
	if spare, ok := e.reserveDisk(m); !ok {
		e.env.Note("destination full")
		e.host.giveUp(move, fmt.Sprintf("group %v has only %d MiB of disk to spare", e.env.Group, max(0, spare)>>20))
		return
	}
	e.env.Note("destination expecting")
	a := &arrival{
		move: move, source: grid.GroupID(m.Source), bytes: m.Bytes, bytesPerSecond: m.BytesPerSecond, load: m.Load, inRounds: m.InRounds,
		urgent: m.Urgent, state: movestate.Fetching,
		service: e.host.newService(grid.ServiceID(m.Service), arrivedSpace(move)),
	}
	e.arrivals[move] = a
	e.host.changeTasks(a.isFetched() || !e.host.toldMoving)
	e.host.pinModule(a, m.Module)
	if m.Staged {
		a.state = movestate.FetchingAhead
	} else if !m.InRounds {
		e.reach(a, movestate.AwaitingMirror, control.Ready_NEAR)
	}
}

// reach enters a state, and tells the source.
func (e *destinationEnd) reach(a *arrival, state movestate.Destination, word control.Ready_Stage) {
	a.state.Enter(state)
	e.host.changeTasks(a.isFetched())
	e.env.Tell(a.source, &control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: uint64(a.move), Stage: word}}})
}

func (e *destinationEnd) paceArrival(m *control.Pace) {
	a := e.arrivals[grid.MoveID(m.Move)]
	if a == nil {
		return
	}
	a.bytesPerSecond, a.paused, a.urgent, a.load, e.host.tasksChanged = m.BytesPerSecond, m.Paused, m.Urgent, cmp.Or(m.Load, a.load), true
	if a.state.IsStaged() && !m.Staged {
		e.env.Note("staged move finished")
		a.state.Enter(movestate.Fetching)
	}
}

// arrivalsAt yields the arrivals of these moves that are in a state.
func (e *destinationEnd) arrivalsAt(state movestate.Destination, moves []uint64) iter.Seq[*arrival] {
	return func(yield func(*arrival) bool) {
		for _, move := range moves {
			if a := e.arrivals[grid.MoveID(move)]; a != nil && a.state == state && !yield(a) {
				return
			}
		}
	}
}

// advanceArrivals acts on what the leader has heard from the replicas.
func (e *destinationEnd) advanceArrivals(observations *control.Observations) {
	for _, p := range observations.Copying {
		if a := e.arrivals[grid.MoveID(p.Move)]; a != nil && a.state <= movestate.Verifying {
			e.host.tellRegistry(&control.Message{Kind: &control.Message_Progress{Progress: p}})
		}
	}
	for a := range e.arrivalsAt(movestate.FetchingAhead, observations.Staged) {
		e.announceStaged(a)
	}
	for a := range e.arrivalsAt(movestate.Fetching, observations.Near) {
		e.reach(a, movestate.AwaitingMirror, control.Ready_NEAR)
	}
	for a := range e.arrivalsAt(movestate.FinishingCopy, observations.Copied) {
		e.env.Note("destination copied")
		e.reach(a, movestate.Verifying, control.Ready_COPIED)
		if !e.openCopy(a) {
			e.env.Note("copy late")
		}
	}
	for a := range e.arrivalsAt(movestate.Verifying, observations.Verified) {
		e.reach(a, movestate.AwaitingSeal, control.Ready_VERIFIED)
	}
	for _, state := range [...]movestate.Destination{movestate.FetchingAhead, movestate.KeepingFresh, movestate.Verifying, movestate.AwaitingSeal} {
		for a := range e.arrivalsAt(state, observations.Invalid) {
			e.refuseArrival(a, "too few of its replicas have a copy that they can use: the others have yet to fetch one "+
				"from the source, or have one that doesn't match its digest")
		}
	}
	if observations.Applied == 0 {
		return
	}
	for _, move := range inOrder(e.settling) {
		if t := e.settling[move]; t.index <= observations.Applied {
			if delete(e.settling, move); !t.inLog {
				e.env.Store.Drop(keptSpace(move))
			}
			e.host.tasksChanged = true
			e.host.tellRegistry(&control.Message{Kind: &control.Message_Settled{Settled: &control.Settled{Move: uint64(move), Everyone: observations.Everyone}}})
		}
	}
}

func (e *destinationEnd) refuseArrival(a *arrival, reason string) {
	e.env.Note("destination gave up")
	a.state.Enter(movestate.Refused)
	a.copy.batches, a.copy.saved, e.host.tasksChanged = nil, 0, true
	e.host.giveUp(a.move, reason)
}

func sumOf(seal *control.Seal) store.Sum {
	return store.Sum{Digest: seal.GetDigest(), Bytes: seal.GetBytes(), Keys: seal.GetKeys()}
}

func deltaOf(m *control.Changes) store.Sum {
	return store.Sum{Digest: m.Digest, Bytes: m.Bytes, Keys: m.Keys}
}

func (e *destinationEnd) onMirror(from grid.GroupID, m *control.Mirror) {
	a := e.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.state != movestate.AwaitingMirror {
		return
	}
	a.inLog = m.NoCopy && !a.inRounds
	if start := m.Start.GetSourceIndex(); a.inLog {
		a.state.Enter(movestate.Verifying)
		a.copy.state, a.recordsFrom = copyVerified, start
	} else {
		a.state.Enter(movestate.FinishingCopy)
		a.service.sum, a.through, a.copy.until = sumOf(m.Start), start, start
		e.copies[a.move], e.host.tasksChanged = a, true
	}
}

// onChanges takes a batch of the source's writes. Each batch says what it adds to the sum, so no old value is read.
// The sum of a copy is therefore only a claim, until the replica has read its whole copy back.
func (e *destinationEnd) onChanges(from grid.GroupID, m *control.Changes) {
	a := e.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.state < movestate.Verifying || a.state >= movestate.Prepared {
		return
	}
	if !e.host.mayGrowBy(len(m.Pairs)) {
		e.host.refuseForDisks(a)
		return
	}
	a.through, a.recordsFrom = m.Through, max(a.recordsFrom, m.RecordsFrom)
	if a.inLog {
		e.takeInLog(a, m)
	} else {
		a.service.sum = a.service.sum.Plus(deltaOf(m))
	}
	if m.Seal != nil && a.state.IsFollowing() {
		e.seal(a, m.Seal, int(m.RecordBytes))
	}
	if len(m.Pairs) > 0 && a.state.IsFollowing() && !a.inLog {
		e.takeBatch(a, m.Pairs)
	}
}

func (e *destinationEnd) seal(a *arrival, seal *control.Seal, recordBytes int) {
	if a.service.sum != sumOf(seal) {
		e.env.Note("wrong digest")
		e.refuseArrival(a, "the service's writes don't add up to the digest in the source's seal")
		return
	}
	if !e.host.mayAdopt(recordBytes) {
		e.env.Note("no room for an arrival's records")
		e.refuseArrival(a, fmt.Sprintf("it has no room in memory for the service's %d bytes of timers, sessions and unanswered calls", recordBytes))
		return
	}
	e.env.Note("destination sealed")
	a.state.Enter(movestate.Prepared)
	a.recordBytes, e.sealedAt = recordBytes, e.env.Index
	e.host.changeTasks(a.isFetched())
	e.expectCopies(a)
	prepared := &control.Prepared{Move: uint64(a.move), Seal: seal, DestinationIndex: e.env.Index}
	e.host.tellRegistry(&control.Message{Kind: &control.Message_Prepared{Prepared: prepared}})
}

// takeOver acts on the commit. Calls that came ahead of it are parked, and follow.
func (e *destinationEnd) takeOver(move grid.MoveID) {
	a := e.arrivals[move]
	if a == nil {
		panic("host: the registry committed a move that was not expected")
	}
	if a.copy.state != copyVerified {
		panic("host: an entry was applied without the copy that it needs")
	}
	e.env.Note("destination took over")
	if !a.inLog {
		e.env.Store.Own(a.service.space)
		e.finals = append(e.finals, a.final(e.env.Index))
	}
	e.removeArrival(move)
	e.settling[move] = takeover{e.env.Index, a.inLog}
	a.service.resumeClock()
	e.host.adopt(a.service)
	e.host.presumeStranded(a.service)
}

// final returns a sealed service as it arrives. A checkpoint of the index at overwrites that.
func (a *arrival) final(at uint64) *store.Duplicate {
	return &store.Duplicate{
		From: a.service.space, To: keptSpace(a.move), At: at, Changes: slices.Clone(a.copy.batches), Sum: a.service.sum, Index: a.through,
	}
}

func (e *destinationEnd) abortArrival(move grid.MoveID) {
	if a := e.arrivals[move]; a != nil {
		e.env.Note("partial copy freed")
		e.env.Store.Drop(a.service.space)
		e.dropCopies(move)
		e.removeArrival(move)
	}
}

func (e *destinationEnd) removeArrival(move grid.MoveID) {
	delete(e.arrivals, move)
	delete(e.copies, move)
	e.host.unpinModule(move)
	e.host.tasksChanged = true
}
