package host

import (
	"cmp"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// A localCopy is this replica's own copy of an arriving service. Nothing that is replicated depends on it.
//
// A copy is fetched, opened, and verified. Usually it is complete when the source's writes begin to arrive through the
// log. If it is late, or has been damaged and erased, the replica holds those writes while it fetches, and applies
// them when it opens the copy. When they grow too many it drops them, and fetches up to a later index instead.
type localCopy struct {
	state  copyState
	until  uint64 // while it is fetched, the source's index that it must reach; 0 if that isn't known yet
	newest uint64 // once it is open, the highest index of the source from which it has anything

	// batches holds the source's writes that may not be on the disk: while the copy is fetched, all those after until.
	// Once it is open, the first saved of them are in the last checkpoint that was begun.
	batches   [][]byte
	heldBytes int64
	saved     int
	whole     bool // no batch has been dropped since the copy was fetched

	remembered bool // only its record says that it is verified, and TakeClaims has yet to tell of it
}

type copyState uint8

const (
	copyFetching   copyState = iota
	copyUnverified           // it is open, and waits for the source's writes to pass its newest page
	copyVerifying            // it is being read back
	copyVerified
	copyWrong // it doesn't match the source's digest
)

// takeBatch applies a batch of the source's writes to the copy, or holds it until there is one.
func (e *destinationEnd) takeBatch(a *arrival, pairs []byte) {
	c := &a.copy
	if c.state != copyWrong {
		c.batches = append(c.batches, pairs)
	}
	if c.heldBytes += int64(len(pairs)); c.state != copyFetching {
		a.service.applyChanges(pairs)
	} else if e.limits.RoundsAboveBytes.Exceeded(c.heldBytes) && !e.openCopy(a) {
		e.env.Note("held writes dropped")
		e.fetchAnew(a)
	}
}

// fetchAnew has the copy fetched up to an index at which it needs none of the batches that have come so far.
func (e *destinationEnd) fetchAnew(a *arrival) {
	a.copy, e.host.tasksChanged = localCopy{until: a.through}, true
	if a.state != movestate.Prepared {
		a.copy.until++ // a batch may end in the middle of the source's next entry
	}
}

// Fetched says, between entries, that a copy may be complete.
func (e *destinationEnd) Fetched(move grid.MoveID) {
	if a := e.arrivals[move]; a != nil && a.state.IsFollowing() && a.copy.state == copyFetching && e.openCopy(a) {
		e.env.Note("copy fetched late")
	}
}

// openCopy takes the copy from the disk, and reports false if it isn't complete. Its records are read now, and kept up
// with each batch of writes, so that nothing is left to load during the freeze.
func (e *destinationEnd) openCopy(a *arrival) bool {
	progress, err := e.env.Store.Arrived(a.service.space)
	if err != nil {
		e.env.Fail(err)
	}
	c := &a.copy
	if err != nil || !progress.Covers(c.until) {
		return false
	}
	c.state, c.until, c.newest, c.whole, e.host.tasksChanged = copyUnverified, 0, progress.Newest, true, true
	e.env.Store.Adopt(a.service.space)
	a.service.loadRecords()
	for _, pairs := range c.batches {
		a.service.applyChanges(pairs)
	}
	if progress.Verified {
		c.state, c.remembered = copyVerified, true
	}
	return true
}

// applyChanges also leaves the keys that the service is writing in the cache, ready for its first calls.
// Malformed changes are skipped, and the copy then fails its verification.
func (s *service) applyChanges(pairs []byte) {
	st := s.shard.store
	_ = store.EachChange(pairs, func(key, value []byte, present bool) error {
		if present {
			st.Set(s.space, key, value)
		} else {
			st.Unset(s.space, key)
		}
		if isResident(key) {
			var sum store.Sum
			if present {
				sum = store.SumOf(key, value)
			}
			s.restore(key, value, sum)
		}
		return nil
	})
}

// isResident reports whether a key is that of a record which its service keeps in memory.
func isResident(key []byte) bool { return len(key) > 0 && key[0] >= record.TagCallee }

// A Claim says that a copy, as the disk has it now and with some changes on top, adds up to a sum.
type Claim struct {
	Move    grid.MoveID
	Space   store.SpaceID
	Changes [][]byte // oldest first; the disk may have the first of them already
	Sum     store.Sum
	Whole   bool // the changes are all that have come since the copy was fetched
	// Remembered says that the copy was verified before the machine was loaded, so the claim needs no answer.
	Remembered bool
}

// TakeClaims returns, once, the claim about each copy that the changes have caught up with.
func (e *destinationEnd) TakeClaims() (claims []Claim) {
	for move, a := range e.copies {
		if c := &a.copy; c.state == copyUnverified && a.state.IsFollowing() && (a.through >= max(c.newest, a.recordsFrom) || a.state == movestate.Prepared) {
			claims = append(claims, Claim{move, a.service.space, slices.Clone(c.batches), a.service.sum, c.whole, false})
			c.state = copyVerifying
		} else if c.remembered {
			claims = append(claims, Claim{move, a.service.space, nil, a.service.sum, false, true})
			c.remembered = false
		}
	}
	slices.SortFunc(claims, func(a, b Claim) int { return cmp.Compare(a.Move, b.Move) })
	return claims
}

// Verified says, between entries, whether a claim was true.
func (e *destinationEnd) Verified(move grid.MoveID, matches bool) {
	a := e.arrivals[move]
	if a == nil {
		return
	}
	if a.copy.state, e.host.tasksChanged = copyVerified, true; !matches {
		e.env.Note("wrong digest")
		a.copy.state = copyWrong
	}
}

// HoldsVerified reports whether a move's copy has been verified, and is waiting for the commit.
func (e *destinationEnd) HoldsVerified(move grid.MoveID) bool {
	a := e.arrivals[move]
	return a != nil && a.state.IsFollowing() && a.copy.state == copyVerified
}

// TakeFinals returns, once, each service that has been taken over, as it was when it arrived.
func (e *destinationEnd) TakeFinals() (finals []*store.Duplicate) {
	finals, e.finals = e.finals, nil
	return finals
}

// An Awaited copy is one that an entry needs, and that this replica doesn't have yet.
type Awaited struct {
	Move  grid.MoveID // 0 if the entry needs none
	Space store.SpaceID
	Wrong bool // it doesn't match its digest
}

// Awaits returns a copy without which the next entry must not be applied, because it commits that move.
func (e *destinationEnd) Awaits(entry machine.Opened) Awaited {
	lacks := func(a *arrival) bool {
		return a != nil && a.state == movestate.Prepared && a.copy.state != copyVerified
	}
	lacksAny := false
	for _, a := range e.copies {
		lacksAny = lacksAny || lacks(a)
	}
	if !lacksAny {
		return Awaited{}
	}
	for m := range entry.Controls(grid.Registry) {
		for _, row := range m.GetRows().GetRows() {
			if a := e.arrivals[grid.MoveID(row.Move)]; lacks(a) {
				return Awaited{a.move, a.service.space, a.copy.state == copyWrong}
			}
		}
	}
	return Awaited{}
}

// LateCopies returns a digest of the moves whose copies have not had the source's writes applied. A catch-up may take
// the saved state from one replica and such a copy from another only if this is the same on both.
func (e *destinationEnd) LateCopies() (digest uint64) {
	for _, move := range inOrder(e.arrivals) {
		if a := e.arrivals[move]; a.state.IsFollowing() && a.copy.state == copyFetching {
			digest = machine.Mix(digest, uint64(move))
		}
	}
	return digest
}

// batchesToSave is called when a checkpoint is begun, and so the one before it is on the disk. The batches that are held are
// saved, since a replica must be able to reach from its own disk any index that it has once applied.
func (c *localCopy) batchesToSave(h *Host) [][]byte {
	if c.state == copyFetching {
		return c.batches
	}
	if c.whole = c.whole && c.state == copyUnverified && !h.moves.RoundsAboveBytes.Exceeded(c.heldBytes); !c.whole {
		c.batches = slices.Delete(c.batches, 0, c.saved)
	}
	c.saved = len(c.batches)
	return nil
}

// loadCopy reads what save has written. Only the copy's own record can say that it is complete, or verified: it may
// have been erased since, or come from another replica than the saved state did.
func (e *destinationEnd) loadCopy(a *arrival, saved *layout.LocalCopy, batches [][]byte) {
	if a.inLog {
		a.copy.state = copyVerified
		a.service.loadRecords()
		return
	}
	fetching := saved.GetFetching()
	a.copy = localCopy{until: saved.GetUntil(), newest: saved.GetNewest(), batches: batches}
	for _, pairs := range a.copy.batches {
		a.copy.heldBytes += int64(len(pairs))
	}
	if kept, reloading := e.host.keptCopies[a.move]; reloading {
		if a.copy = kept; kept.state != copyFetching {
			a.service.loadRecords()
		}
		return
	}
	if a.state.IsFollowing() && !e.openCopy(a) && !fetching {
		e.env.Note("copy lost")
		e.fetchAnew(a)
	}
	a.copy.whole = a.copy.whole && fetching
}
