package replica

import (
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
	"meridian/internal/storage/wal"
)

// Until a takeover is stable, a majority may be waiting for the copy, with the source out of reach. They can't give up
// their states, and nobody could confirm that of a lone replica which has gone on. So one that has gone on gives them
// the service as it arrived, which they verify as they would the source's copy.
//
// That costs nothing until the next checkpoint, which overwrites it. If the takeover isn't stable by then, which is
// rare, a duplicate is written first. It stays until the move is settled.

// keeping belongs to the machine lane.
type keeping struct {
	finals    []*store.Duplicate // of the unsettled takeovers since the last checkpoint; shared, so never changed in place
	heldSince time.Duration      // when a checkpoint began to wait for room for a duplicate, or 0
	askedFor  uint64             // the highest index of which another replica has wanted a checkpoint
}

// lend adds to the finals, and drops those that are settled or overwritten.
func (a *applier) lend(finals []*store.Duplicate) {
	if len(a.finals)+len(finals) == 0 {
		return
	}
	unsettled := slices.Sorted(maps.Values(a.tasks.Kept))
	a.finals = slices.DeleteFunc(slices.Concat(a.finals, finals), func(d *store.Duplicate) bool {
		_, found := slices.BinarySearch(unsettled, d.To)
		return !found || d.At <= a.saved
	})
	a.stock()
}

// askForCheckpoint is needCheckpoint for the sake of another replica.
func (a *applier) askForCheckpoint(index uint64) { a.wishFor(index, index) }

// keepFinals returns what the writer's lane must do before it writes a checkpoint of an index.
//
// If there is no room for a duplicate, the checkpoint waits as for any other space, and the copy can still be fetched. But the
// takeover may instead need a peer to be given a state. Or the entry that says it is verified may be waiting for this very
// checkpoint, to be logged or to be applied. In those cases the copy is let go if nobody comes for it.
func (a *applier) keepFinals(index uint64) func() error {
	r, finals, now := a.r, a.finals, a.r.world.Elapsed()
	if a.heldSince == 0 || !a.starved {
		a.heldSince = now
	}
	unsaid := slices.ContainsFunc(finals, func(d *store.Duplicate) bool { return a.logged < d.At })
	inTheWay := a.askedFor > a.saved || unsaid && (a.overfull() || !r.space.Usage().Allows(diskspace.LogBacklog))
	unwanted := inTheWay && r.cfg.Limits.Transfer.UnavailableAfter.Exceeded((now-max(a.heldSince, r.server.LentAt()))/3)
	return func() error {
		for a.scrubStep(index) { // see scrubs.go
		}
		for _, d := range finals {
			wanted := func() bool { return d.At <= index && r.stable.saved.Load() < d.At }
			if !wanted() {
				continue
			}
			err := store.ErrNoSpace
			if r.space.Usage().SpareForState(diskspace.Copy) > d.Sum.Bytes {
				err = r.store.Keep(d, wanted) // if the store has failed, so will the checkpoint
			}
			if err == nil {
				r.cfg.Event("copy kept for peers")
			} else if errors.Is(err, store.ErrNoSpace) && !unwanted && r.stable.known.Load() < d.At {
				return err
			}
		}
		return nil
	}
}

// stableIndex lets any lane read the stable index: as the control lane knows it, and as it would after a power cut.
type stableIndex struct {
	known, saved atomic.Uint64
	next, last   uint64 // a later one than saved, which reaches the disk with the entry after last
}

func (s *stableIndex) follow(stable uint64, log *wal.Log) {
	if s.known.Store(stable); log.Flushed() > s.last {
		s.saved.Store(s.next)
	}
	if s.next == s.saved.Load() {
		s.next, s.last = stable, log.Last()
	}
}
