// Package arrival is the destination's end of a move, up to the takeover. It sees an arriving service only as a [Service], and no
// other service at all. Package departure is the other end, and package movestate has the states of both.
package arrival

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A Service is one that is arriving. It keeps its records in memory as they come, so that nothing is left to load during the freeze.
type Service interface {
	ID() grid.ServiceID
	// LoadRecords reads them from its space.
	LoadRecords()
	// Restore takes one that has changed. An empty sum means that it is gone.
	Restore(key, value []byte, sum store.Sum)
}

// An End has all the moves by which a group takes services in.
type End struct {
	env     *machine.Env
	limits  *limits.Move
	disk    *budgets.DiskCredit
	load    *budgets.Load
	modules *modules.Table

	arrivals   map[grid.MoveID]*Arrival
	copies     map[grid.MoveID]*Arrival // those that each replica fetches, from the start of their mirrors
	heldCopies map[grid.MoveID]*heldCopies
	heldBytes  int // of those
	settling   map[grid.MoveID]takeover

	// These are this replica's own.
	finals   []*store.Duplicate // see TakeFinals
	sealedAt uint64             // the last entry that has brought a seal, since the host was loaded
	changed  bool               // see TakeChanged
}

// NewEnd returns an end with no moves.
func NewEnd(env *machine.Env, disk *budgets.DiskCredit, load *budgets.Load, table *modules.Table) End {
	return End{
		env: env, limits: &env.Limits.Move, disk: disk, load: load, modules: table,
		arrivals: map[grid.MoveID]*Arrival{}, copies: map[grid.MoveID]*Arrival{}, heldCopies: map[grid.MoveID]*heldCopies{}, settling: map[grid.MoveID]takeover{},
	}
}

// All returns the arrivals by their moves. The caller must not change them.
func (e *End) All() map[grid.MoveID]*Arrival { return e.arrivals }

// A takeover is a committed move that is not yet settled.
type takeover struct {
	index uint64
	inLog bool
}

// An Arrival is the destination's side of a move.
//
// Each replica fetches and verifies its copy by itself (copy.go), so what the group does must never depend on the
// copy: it acts only on observations that the leader has put in the log. The one entry that needs the copy is the takeover,
// and a replica that lacks it waits there. The source keeps the service's final state until the takeover is stable
// (consensus/stable.go), so a copy can be fetched again for as long as the group may depend on that.
type Arrival struct {
	Service Service
	Space   store.SpaceID
	State   movestate.Destination

	move           grid.MoveID
	source         grid.GroupID
	bytes          int64
	bytesPerSecond int64
	load           float64
	paused         bool
	inRounds       bool
	urgent         bool
	inLog          bool      // all of it comes as Changes, so there is no copy: see inlog.go
	through        uint64    // the source's index up to which its writes have come
	recordsFrom    uint64    // see control.Changes; in the log, the index at which the mirror started
	recordBytes    int       // that the service brings, once it is sealed
	sum            store.Sum // of the service, and the same on all replicas

	copy localCopy
}

// isFetched reports whether the replicas have anything to do for it.
func (a *Arrival) isFetched() bool {
	return a.inRounds || !a.inLog && a.State >= movestate.FinishingCopy
}

// Expect takes the registry's order, and reports false if it gives the move up at once. The service has the space keyspace.Arrived.
func (e *End) Expect(m *control.Expect, s Service) bool {
	move := grid.MoveID(m.Move)
	if spare, ok := e.reserveDisk(m); !ok {
		e.env.Note("destination full")
		e.env.Tell(grid.Registry, movestate.GiveUp(move, fmt.Sprintf("group %v has only %d MiB of disk to spare", e.env.Group, max(0, spare)>>20)))
		return false
	}
	e.env.Note("destination expecting")
	a := &Arrival{
		move: move, source: grid.GroupID(m.Source), bytes: m.Bytes, bytesPerSecond: m.BytesPerSecond, load: m.Load, inRounds: m.InRounds,
		urgent: m.Urgent, State: movestate.Fetching, Service: s, Space: keyspace.Arrived(move),
	}
	e.arrivals[move] = a
	e.changeTasks(a.isFetched())
	e.modules.Pin(move, m.Module, a.Space)
	if m.Staged {
		a.State = movestate.FetchingAhead
	} else if !m.InRounds {
		e.reach(a, movestate.AwaitingMirror, control.Ready_NEAR)
	}
	return true
}

// reach enters a state, and tells the source.
func (e *End) reach(a *Arrival, state movestate.Destination, word control.Ready_Stage) {
	a.State.Enter(state)
	e.changeTasks(a.isFetched())
	ready := &control.Ready{Move: uint64(a.move), Stage: word, LoadPermille: e.load.Permille()}
	e.env.Tell(a.source, &control.Message{Kind: &control.Message_Ready{Ready: ready}})
}

// Pace changes a copy's rate or urgency, or has a staged one finished.
func (e *End) Pace(m *control.Pace) {
	a := e.arrivals[grid.MoveID(m.Move)]
	if a == nil {
		return
	}
	a.bytesPerSecond, a.paused, a.urgent, a.load, e.changed = m.BytesPerSecond, m.Paused, m.Urgent, cmp.Or(m.Load, a.load), true
	if a.State.IsStaged() && !m.Staged {
		e.env.Note("staged move finished")
		a.State.Enter(movestate.Fetching)
	}
}

// arrivalsAt yields the arrivals of these moves that are in a state.
func (e *End) arrivalsAt(state movestate.Destination, moves []uint64) iter.Seq[*Arrival] {
	return func(yield func(*Arrival) bool) {
		for _, move := range moves {
			if a := e.arrivals[grid.MoveID(move)]; a != nil && a.State == state && !yield(a) {
				return
			}
		}
	}
}

// Advance acts on what the leader has heard from the replicas.
func (e *End) Advance(observations *control.Observations) {
	for _, p := range observations.Copying {
		if a := e.arrivals[grid.MoveID(p.Move)]; a != nil && a.State <= movestate.Verifying {
			e.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_Progress{Progress: p}})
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
			e.refuse(a, "too few of its replicas have a copy that they can use: the others have yet to fetch one "+
				"from the source, or have one that doesn't match its digest")
		}
	}
	if observations.Applied == 0 {
		return
	}
	for _, move := range movestate.InOrder(e.settling) {
		if t := e.settling[move]; t.index <= observations.Applied {
			if delete(e.settling, move); !t.inLog {
				e.env.Store.Drop(keyspace.Kept(move))
			}
			e.changed = true
			e.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_Settled{Settled: &control.Settled{Move: uint64(move), Everyone: observations.Everyone}}})
		}
	}
}

func (e *End) refuse(a *Arrival, reason string) {
	e.env.Note("destination gave up")
	a.State.Enter(movestate.Refused)
	a.copy.batches, a.copy.saved, e.changed = nil, 0, true
	e.env.Tell(grid.Registry, movestate.GiveUp(a.move, reason))
}

func sumOf(seal *control.Seal) store.Sum {
	return store.Sum{Digest: seal.GetDigest(), Bytes: seal.GetBytes(), Keys: seal.GetKeys()}
}

func deltaOf(m *control.Changes) store.Sum {
	return store.Sum{Digest: m.Digest, Bytes: m.Bytes, Keys: m.Keys}
}

// OnMirror takes the source's word that it records the service's writes.
func (e *End) OnMirror(from grid.GroupID, m *control.Mirror) {
	a := e.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.State != movestate.AwaitingMirror {
		return
	}
	a.inLog = m.NoCopy && !a.inRounds
	if start := m.Start.GetSourceIndex(); a.inLog {
		a.State.Enter(movestate.Verifying)
		a.copy.state, a.recordsFrom = copyVerified, start
	} else {
		a.State.Enter(movestate.FinishingCopy)
		a.sum, a.through, a.copy.until = sumOf(m.Start), start, start
		e.copies[a.move], e.changed = a, true
	}
}

// OnChanges takes a batch of the source's writes. Each batch says what it adds to the sum, so no old value is read.
// The sum of a copy is therefore only a claim, until the replica has read its whole copy back.
func (e *End) OnChanges(from grid.GroupID, m *control.Changes, mayAdopt MayAdopt) {
	a := e.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.State < movestate.Verifying || a.State >= movestate.Prepared {
		return
	}
	if !e.disk.MayGrowBy(len(m.Pairs)) {
		e.refuseForDisks(a)
		return
	}
	a.through, a.recordsFrom = m.Through, max(a.recordsFrom, m.RecordsFrom)
	if a.inLog {
		e.takeInLog(a, m)
	} else {
		a.sum = a.sum.Plus(deltaOf(m))
	}
	if m.Seal != nil && a.State.IsFollowing() {
		e.seal(a, m.Seal, int(m.RecordBytes), mayAdopt)
	}
	if len(m.Pairs) > 0 && a.State.IsFollowing() && !a.inLog {
		e.takeBatch(a, m.Pairs)
	}
}

// MayAdopt reports whether the group has memory for so many bytes of records, beside those that it has promised to sealed services.
type MayAdopt func(bytes, promised int) bool

func (e *End) seal(a *Arrival, seal *control.Seal, recordBytes int, mayAdopt MayAdopt) {
	if a.sum != sumOf(seal) {
		e.env.Note("wrong digest")
		e.refuse(a, "the service's writes don't add up to the digest in the source's seal")
		return
	}
	promised := 0
	for _, other := range e.arrivals {
		promised += other.recordBytes
	}
	if !mayAdopt(recordBytes, promised) {
		e.env.Note("no room for an arrival's records")
		e.refuse(a, fmt.Sprintf("it has no room in memory for the service's %d bytes of timers, sessions and unanswered calls", recordBytes))
		return
	}
	e.env.Note("destination sealed")
	a.State.Enter(movestate.Prepared)
	a.recordBytes, e.sealedAt = recordBytes, e.env.Index
	e.changeTasks(a.isFetched())
	e.expectCopies(a)
	prepared := &control.Prepared{Move: uint64(a.move), Seal: seal, DestinationIndex: e.env.Index}
	e.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_Prepared{Prepared: prepared}})
}

// HasTakenSeal reports whether the entry at hand has brought a seal.
func (e *End) HasTakenSeal() bool { return e.sealedAt == e.env.Index }

// TakeOver acts on the commit. It returns the service, for the host to run, and what its space adds up to.
func (e *End) TakeOver(move grid.MoveID) (Service, store.Sum) {
	a := e.arrivals[move]
	if a == nil {
		panic("host: the registry committed a move that was not expected")
	}
	if a.copy.state != copyVerified {
		panic("host: an entry was applied without the copy that it needs")
	}
	e.env.Note("destination took over")
	if !a.inLog {
		e.env.Store.Own(a.Space)
		e.finals = append(e.finals, a.final(e.env.Index))
	}
	e.remove(move)
	e.settling[move] = takeover{e.env.Index, a.inLog}
	return a.Service, a.sum
}

// final returns a sealed service as it arrives. A checkpoint of the index at overwrites that.
func (a *Arrival) final(at uint64) *store.Duplicate {
	return &store.Duplicate{
		From: a.Space, To: keyspace.Kept(a.move), At: at, Changes: slices.Clone(a.copy.batches), Sum: a.sum, Index: a.through,
	}
}

// Abort takes the registry's word.
func (e *End) Abort(move grid.MoveID) {
	if a := e.arrivals[move]; a != nil {
		e.env.Note("partial copy freed")
		e.env.Store.Drop(a.Space)
		e.dropCopies(move)
		e.remove(move)
	}
}

func (e *End) remove(move grid.MoveID) {
	delete(e.arrivals, move)
	delete(e.copies, move)
	e.modules.Unpin(move)
	e.changed = true
}

// RefuseUnsealed gives up all moves that still can be, because no service may grow.
func (e *End) RefuseUnsealed() {
	for _, move := range movestate.InOrder(e.arrivals) {
		if a := e.arrivals[move]; a.State < movestate.Prepared {
			e.refuseForDisks(a)
		}
	}
}

func (e *End) refuseForDisks(a *Arrival) {
	e.env.Note("destination filled up")
	e.refuse(a, fmt.Sprintf("the disks of group %v have filled up during the copy", e.env.Group))
}
