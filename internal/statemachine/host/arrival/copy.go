package arrival

import (
	"cmp"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/record"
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
func (e *End) takeBatch(a *Arrival, pairs []byte) {
	c := &a.copy
	if c.state != copyWrong {
		c.batches = append(c.batches, pairs)
	}
	if c.heldBytes += int64(len(pairs)); c.state != copyFetching {
		a.applyChanges(e.env.Store, pairs)
	} else if e.limits.RoundsAboveBytes.Exceeded(c.heldBytes) && !e.openCopy(a) {
		e.env.Note("held writes dropped")
		e.fetchAnew(a)
	}
}

// fetchAnew has the copy fetched up to an index at which it needs none of the batches that have come so far.
func (e *End) fetchAnew(a *Arrival) {
	a.copy, e.changed = localCopy{until: a.through}, true
	if a.State != movestate.Prepared {
		a.copy.until++ // a batch may end in the middle of the source's next entry
	}
}

// Fetched says, between entries, that a copy may be complete.
func (e *End) Fetched(move grid.MoveID) {
	if a := e.arrivals[move]; a != nil && a.State.IsFollowing() && a.copy.state == copyFetching && e.openCopy(a) {
		e.env.Note("copy fetched late")
	}
}

// openCopy takes the copy from the disk, and reports false if it isn't complete. Its records are read now, and kept up
// with each batch of writes, so that nothing is left to load during the freeze.
func (e *End) openCopy(a *Arrival) bool {
	progress, err := e.env.Store.Arrived(a.Space)
	if err != nil {
		e.env.Fail(err)
	}
	c := &a.copy
	if err != nil || !progress.Covers(c.until) {
		return false
	}
	c.state, c.until, c.newest, c.whole, e.changed = copyUnverified, 0, progress.Newest, true, true
	e.env.Store.Adopt(a.Space)
	a.Service.LoadRecords()
	for _, pairs := range c.batches {
		a.applyChanges(e.env.Store, pairs)
	}
	if progress.Verified {
		c.state, c.remembered = copyVerified, true
	}
	return true
}

// applyChanges also leaves the keys that the service is writing in the cache, ready for its first calls.
// Malformed changes are skipped, and the copy then fails its verification.
func (a *Arrival) applyChanges(st *store.Store, pairs []byte) {
	_ = store.EachChange(pairs, func(key, value []byte, present bool) error {
		if present {
			st.Set(a.Space, key, value)
		} else {
			st.Unset(a.Space, key)
		}
		if isResident(key) {
			var sum store.Sum
			if present {
				sum = store.SumOf(key, value)
			}
			a.Service.Restore(key, value, sum)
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
func (e *End) TakeClaims() (claims []Claim) {
	for move, a := range e.copies {
		if c := &a.copy; c.state == copyUnverified && a.State.IsFollowing() && (a.through >= max(c.newest, a.recordsFrom) || a.State == movestate.Prepared) {
			claims = append(claims, Claim{move, a.Space, slices.Clone(c.batches), a.sum, c.whole, false})
			c.state = copyVerifying
		} else if c.remembered {
			claims = append(claims, Claim{move, a.Space, nil, a.sum, false, true})
			c.remembered = false
		}
	}
	slices.SortFunc(claims, func(a, b Claim) int { return cmp.Compare(a.Move, b.Move) })
	return claims
}

// Verified says, between entries, whether a claim was true.
func (e *End) Verified(move grid.MoveID, matches bool) {
	a := e.arrivals[move]
	if a == nil {
		return
	}
	if a.copy.state, e.changed = copyVerified, true; !matches {
		e.env.Note("wrong digest")
		a.copy.state = copyWrong
	}
}

// HoldsVerified reports whether a move's copy has been verified, and is waiting for the commit.
func (e *End) HoldsVerified(move grid.MoveID) bool {
	a := e.arrivals[move]
	return a != nil && a.State.IsFollowing() && a.copy.state == copyVerified
}

// TakeFinals returns, once, each service that has been taken over, as it was when it arrived.
func (e *End) TakeFinals() (finals []*store.Duplicate) {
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
func (e *End) Awaits(entry machine.Opened) Awaited {
	lacks := func(a *Arrival) bool {
		return a != nil && a.State == movestate.Prepared && a.copy.state != copyVerified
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
				return Awaited{a.move, a.Space, a.copy.state == copyWrong}
			}
		}
	}
	return Awaited{}
}

// LateCopies returns a digest of the moves whose copies have not had the source's writes applied. A catch-up may take
// the saved state from one replica and such a copy from another only if this is the same on both.
func (e *End) LateCopies() (digest uint64) {
	for _, move := range movestate.InOrder(e.arrivals) {
		if a := e.arrivals[move]; a.State.IsFollowing() && a.copy.state == copyFetching {
			digest = machine.Mix(digest, uint64(move))
		}
	}
	return digest
}

// UnappliedBytes returns the size of the source's writes that wait for their copies.
func (e *End) UnappliedBytes() (bytes int64) {
	for _, a := range e.copies {
		if a.copy.state == copyFetching {
			bytes += a.copy.heldBytes
		}
	}
	return bytes
}
