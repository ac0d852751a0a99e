package host

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"meridian/internal/diskspace"
	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/store"
)

// ErrMissedCopy means that the group has taken over a service of which this replica has no good copy.
// Its peers' later state of that one service would run calls twice, so it needs the whole group's.
var ErrMissedCopy = errors.New("this replica missed the copy of a service that has moved in")

// An arrival is the destination's side of a move.
//
// Each replica fetches and verifies its copy by itself, so what the group does must never depend on the copy: it
// acts only on facts that the leader has put in the log. A replica whose copy is missing, or doesn't match the
// source's digest, is hollow. It goes through the same steps, is not counted, and stops at the commit.
//
// The source's writes are applied blind: each batch says what it adds to the sum, so no old value is read. The sum
// is therefore only a claim, until the replica has read its whole copy back, in the background. No replica
// goes past the seal before it has.
type arrival struct {
	move           grid.MoveID
	source         grid.GroupID
	bytes          int64
	bytesPerSecond int64
	load           float64
	paused         bool
	inRounds       bool
	stage          arrivalStage
	mirrored       uint64 // the source's index after which its writes come as Changes
	through        uint64 // and up to which they have come

	// These are this replica's own.
	service *service
	copy    copyState
	newest  uint64 // the highest index of the source from which the copy has anything
	// unwritten holds the batches that may not be on the disk yet, until they are handed over with a claim. The
	// first saved of them are in the last checkpoint that was begun.
	unwritten [][]byte
	saved     int
}

type arrivalStage uint8

const (
	expecting      arrivalStage = iota // the replicas are fetching rounds, if there are to be any
	awaitingMirror                     // the source has been told that little is left
	finishingCopy                      // the replicas are bringing their copies up to the mirror's start
	verifying                          // the source's writes are being applied, and the replicas verify their copies
	awaitingSeal                       // enough of them have
	sealed                             // the registry has been told that the move is prepared
	refused                            // too few copies are valid, and the registry has been asked to abort
)

type copyState uint8

const (
	copyUnverified copyState = iota
	copyVerifying
	copyVerified
	copyWrong   // it doesn't match the source's digest
	copyMissing // the replica could not fetch it
)

func (a *arrival) hollow() bool { return a.copy >= copyWrong }

// noteCheckpoint is called when a checkpoint is begun, and so the one before it is on the disk.
func (a *arrival) noteCheckpoint() {
	a.unwritten = slices.Delete(a.unwritten, 0, a.saved)
	a.saved = len(a.unwritten)
}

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
		service: h.newService(grid.ServiceID(m.Service), arrivedSpace(move)),
	}
	h.arrivals[move], h.choresChanged = a, true
	if !m.InRounds {
		h.reach(a, awaitingMirror, control.Ready_NEAR)
	}
}

// reach enters a stage, and tells the source.
func (h *Host) reach(a *arrival, stage arrivalStage, word control.Ready_Stage) {
	a.stage, h.choresChanged = stage, true
	h.env.Tell(a.source, &control.Message{Kind: &control.Message_Ready{Ready: &control.Ready{Move: uint64(a.move), Stage: word}}})
}

func (h *Host) paceArrival(m *control.Pace) {
	if a := h.arrivals[grid.MoveID(m.Move)]; a != nil {
		a.bytesPerSecond, a.paused, h.choresChanged = m.BytesPerSecond, m.Paused, true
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
func (h *Host) advanceArrivals(facts *control.Facts) {
	for _, p := range facts.Copying {
		if a := h.arrivals[grid.MoveID(p.Move)]; a != nil && a.stage <= verifying {
			h.tellRegistry(&control.Message{Kind: &control.Message_Progress{Progress: p}})
		}
	}
	for a := range h.arrivalsAt(expecting, facts.Near) {
		h.reach(a, awaitingMirror, control.Ready_NEAR)
	}
	for a := range h.arrivalsAt(finishingCopy, facts.Copied) {
		h.env.Note("destination copied")
		h.openCopy(a)
		h.reach(a, verifying, control.Ready_COPIED)
	}
	for a := range h.arrivalsAt(verifying, facts.Verified) {
		h.reach(a, awaitingSeal, control.Ready_VERIFIED)
	}
	for a := range h.arrivalsAt(verifying, facts.Invalid) {
		h.env.Note("destination gave up")
		a.stage, h.choresChanged = refused, true
		h.giveUp(a.move, "too few of its replicas have a copy that matches the source's digest")
	}
	if facts.Applied == 0 {
		return
	}
	for _, move := range inOrder(h.settling) {
		if h.settling[move] <= facts.Applied {
			delete(h.settling, move)
			h.choresChanged = true
			h.tellRegistry(&control.Message{Kind: &control.Message_Settled{Settled: &control.Settled{Move: uint64(move), Everyone: facts.Everyone}}})
		}
	}
}

func sumOf(seal *control.Seal) store.Sum {
	return store.Sum{Digest: seal.GetDigest(), Bytes: seal.GetBytes(), Keys: seal.GetKeys()}
}

func (h *Host) onMirror(from grid.GroupID, m *control.Mirror) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.stage != awaitingMirror {
		return
	}
	a.stage, a.mirrored, a.service.sum, h.choresChanged = finishingCopy, m.Start.GetSourceIndex(), sumOf(m.Start), true
	if m.NoCopy {
		a.stage, a.newest = verifying, a.mirrored
	}
}

// openCopy takes this replica's copy from the disk. Its records are read now, and kept up with each batch
// of changes, so that nothing is left to load during the freeze.
func (h *Host) openCopy(a *arrival) {
	progress, err := h.env.Store.Arrived(a.service.space)
	switch {
	case err != nil:
		h.env.Fail(err)
	case !progress.Done:
		h.env.Note("hollow: no copy")
		a.copy = copyMissing
	default:
		a.resume(progress)
		h.env.Store.Adopt(a.service.space)
		a.service.loadRecords()
	}
}

// resume takes what the disk says of the copy. A replica that has its state from a peer has the peer's copy, and
// the peer's record of it.
func (a *arrival) resume(progress store.Progress) {
	if a.newest = progress.Newest; progress.Verified {
		a.copy = copyVerified
	}
}

func (h *Host) onChanges(from grid.GroupID, m *control.Changes) {
	a := h.arrivals[grid.MoveID(m.Move)]
	if a == nil || a.source != from || a.stage < verifying || a.stage >= sealed {
		return
	}
	s := a.service
	if a.copy != copyMissing {
		s.applyChanges(m.Pairs)
	}
	if a.copy == copyUnverified && len(m.Pairs) > 0 {
		a.unwritten = append(a.unwritten, m.Pairs)
	}
	s.sum, a.through = s.sum.Plus(store.Sum{Digest: m.Digest, Bytes: m.Bytes, Keys: m.Keys}), m.Through
	if m.Seal != nil {
		h.seal(a, m.Seal)
	}
}

// applyChanges also leaves the keys that the service is writing in the cache, ready for its first calls.
// Malformed changes are skipped, and the copy then fails its verification.
func (s *service) applyChanges(pairs []byte) {
	st := s.crew.store
	_ = store.EachChange(pairs, func(key, value []byte, present bool) error {
		if present {
			st.Set(s.space, key, value)
		} else {
			st.Unset(s.space, key)
		}
		if len(key) > 0 && key[0] >= tagCallee {
			var sum store.Sum
			if present {
				sum = store.SumOf(key, value)
			}
			s.restore(key, value, sum)
		}
		return nil
	})
}

func (h *Host) seal(a *arrival, seal *control.Seal) {
	h.env.Note("destination sealed")
	a.stage, a.through = sealed, math.MaxUint64 // the source writes nothing more
	if a.service.sum != sumOf(seal) {
		h.judge(a, false)
	}
	h.choresChanged = h.choresChanged || a.copy != copyVerified
	prepared := &control.Prepared{Move: uint64(a.move), Seal: seal, DestinationIndex: h.env.Index}
	h.tellRegistry(&control.Message{Kind: &control.Message_Prepared{Prepared: prepared}})
}

// judge records whether the copy matches the source's digest.
func (h *Host) judge(a *arrival, matches bool) {
	switch {
	case a.hollow():
	case matches:
		a.copy = copyVerified
	default:
		h.env.Note("hollow: wrong digest")
		a.copy = copyWrong
	}
	h.choresChanged = true
}

// A Claim says that a copy, as the disk has it now and with some changes on top, adds up to a sum.
type Claim struct {
	Move    grid.MoveID
	Space   store.SpaceID
	Changes [][]byte // oldest first; the disk may have the first of them already
	Sum     store.Sum
}

// TakeClaims returns, once, the claim about each copy that the changes have caught up with.
func (h *Host) TakeClaims() (claims []Claim) {
	for move, a := range h.arrivals {
		if a.stage >= verifying && a.copy == copyUnverified && a.through >= a.newest {
			claims = append(claims, Claim{move, a.service.space, a.unwritten, a.service.sum})
			a.copy, a.unwritten, a.saved = copyVerifying, nil, 0
		}
	}
	slices.SortFunc(claims, func(a, b Claim) int { return cmp.Compare(a.Move, b.Move) })
	return claims
}

// Verified says, between entries, whether a claim was true.
func (h *Host) Verified(move grid.MoveID, matches bool) {
	if a := h.arrivals[move]; a != nil {
		h.judge(a, matches)
	}
}

// takeOver acts on the commit. Calls that came ahead of it are parked, and follow.
func (h *Host) takeOver(move grid.MoveID) {
	a := h.arrivals[move]
	if a == nil {
		panic("host: the registry committed a move that was not expected")
	}
	if a.copy != copyVerified {
		h.env.Fail(ErrMissedCopy)
		return
	}
	h.env.Note("destination took over")
	h.env.Store.Own(a.service.space)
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
