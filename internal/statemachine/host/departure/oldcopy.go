package departure

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// An OldCopy is the space of a service that has left. Replicas of the destination that missed the copy
// can still read it. It is kept at least until the takeover is stable there (consensus/stable.go).
type OldCopy struct {
	Sum    store.Sum // empty if it is not known
	Space  store.SpaceID
	offer  Offer
	freeAt grid.Time
}

// IsReleased reports whether the move has settled.
func (old *OldCopy) IsReleased() bool { return old.freeAt != grid.Never }

// Leave ends a move that has been committed. The sum is the service's last.
func (e *End) Leave(d *Departure, sum store.Sum) {
	left := &control.Left{Move: uint64(d.Move), FreezeNanos: int64(e.env.Now.Sub(d.since)), MirrorNanos: int64(d.since.Sub(d.mirroredAt))}
	e.changeTasks(e.remove(d))
	e.oldCopies[d.Move] = &OldCopy{Space: d.Service.Space(), Sum: sum, offer: d.offer, freeAt: grid.Never}
	e.env.Store.SetUnused(d.Service.Space(), true)
	e.env.Tell(grid.Registry, &control.Message{Kind: &control.Message_Left{Left: left}})
}

// OldCopies returns them by their moves. The caller must not change the map.
func (e *End) OldCopies() map[grid.MoveID]*OldCopy { return e.oldCopies }

// Reclaim gives up an old copy without freeing its space, for a service that is revived from it.
func (e *End) Reclaim(move grid.MoveID) store.SpaceID {
	old := e.oldCopies[move]
	delete(e.oldCopies, move)
	e.changed = true
	e.env.Store.SetUnused(old.Space, false)
	return old.Space
}

// Release takes the registry's word that a move has settled.
func (e *End) Release(m *control.Release) {
	switch old := e.oldCopies[grid.MoveID(m.Move)]; {
	case old == nil:
	case m.AtOnce || old.offer.wentInLog(): // no replica asks for what it has in its log
		e.freeOldCopy(grid.MoveID(m.Move))
	default:
		old.freeAt = e.env.Now.Add(e.limits.LingerTime.Use())
		e.freeAt = min(e.freeAt, old.freeAt)
	}
}

// FreeOldCopies returns when the next is due. The store frees a space only with the checkpoint that
// records this, so a restart never replays calls against nothing.
//
// A copy that has been released only spares a late replica a catch-up, so it gives way before services run out of space.
func (e *End) FreeOldCopies() grid.Time {
	if e.freeAt == grid.Never || e.env.Now < e.freeAt && !e.disk.Usage().Low() {
		return e.freeAt
	}
	e.freeAt = grid.Never
	for move, old := range e.oldCopies {
		if old.freeAt == grid.Never || old.freeAt > e.env.Now && !e.disk.Usage().Low() {
			e.freeAt = min(e.freeAt, old.freeAt)
		} else {
			e.freeOldCopy(move)
		}
	}
	return e.freeAt
}

func (e *End) freeOldCopy(move grid.MoveID) {
	e.env.Note("old copy freed")
	old := e.oldCopies[move]
	e.env.Store.Drop(old.Space)
	delete(e.oldCopies, move)
	e.changeTasks(old.offer.mayBeFetched())
}
