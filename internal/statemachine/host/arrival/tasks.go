package arrival

import (
	"math"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// Tasks are what the arrivals need each replica to do outside the log.
type Tasks struct {
	Copies []Copy
	// Kept says, from a move's takeover until it is settled, where a replica may keep the service as it arrived, for its peers.
	Kept map[grid.MoveID]store.SpaceID
	// Sealed has, from a move's seal until its takeover, the service as it will arrive, if this replica has verified that.
	Sealed map[grid.MoveID]*store.Duplicate
	// Lacking lists the moves whose writes are coming, or all have, and of which this replica has no verified copy.
	Lacking []uint64
	// Checks lists the moves that may not be sealed unless a majority has verified its copies.
	Checks []Check
	// Reached lists, in order, indices of which the leader is to say when they are stable, and the replicas have applied them.
	Reached []uint64
}

// A Copy is a space to fetch from another group.
type Copy struct {
	Move           grid.MoveID
	Source         grid.GroupID
	Space          store.SpaceID
	Bytes          int64
	BytesPerSecond int64
	Paused         bool
	Load           float64 // the share of a core that the move takes off the source
	// Until is the source's index up to which the copy must be brought. It is 0 until the replicas have said that
	// they are near the end.
	Until uint64
	// Sealed says that the move may be committed at any time, so the copy is needed.
	Sealed bool
	Urgent bool // see control.Pace
	// Staged says that the copy is made ahead of its order, and KeptFresh that enough replicas have had it.
	Staged, KeptFresh bool
	// Discarded counts the move's wrong copies that this replica has erased. The replica sets it, and not the host.
	Discarded int
}

// A Check says what this replica has of a move's copy.
type Check struct {
	Move     grid.MoveID
	Bytes    int64 // about
	Verified bool
	Lacking  bool // it has yet to fetch the copy, or the copy is wrong
	Invalid  bool // it can't be counted on for this move
	Passed   bool // a majority has verified its copies, and the source may freeze
	Paused   bool
	NoModule bool // the service's module has yet to be loaded
}

// Tasks returns them as they are now.
func (e *End) Tasks() Tasks {
	c := Tasks{Kept: map[grid.MoveID]store.SpaceID{}, Sealed: map[grid.MoveID]*store.Duplicate{}}
	var fetched []grid.MoveID
	for move, a := range e.arrivals {
		if a.isFetched() {
			fetched = append(fetched, move)
		}
	}
	slices.Sort(fetched)
	for _, move := range fetched {
		a := e.arrivals[move]
		fetching, wrong := a.copy.state == copyFetching, a.copy.state == copyWrong
		if fetching && a.State != movestate.Refused {
			c.Copies = append(c.Copies, Copy{
				Move: move, Source: a.source, Space: a.Space, Bytes: a.bytes, BytesPerSecond: a.bytesPerSecond, Paused: a.paused, Load: a.load,
				Until: a.copy.until, Sealed: a.State == movestate.Prepared, Urgent: a.urgent, Staged: a.State.IsStaged(), KeptFresh: a.State == movestate.KeepingFresh,
			})
		}
		if a.State.IsFollowing() && a.copy.state != copyVerified {
			c.Lacking = append(c.Lacking, uint64(move))
		} else if a.State == movestate.Prepared {
			c.Sealed[move] = a.final(math.MaxUint64)
		}
		if a.State == movestate.Verifying || a.State == movestate.AwaitingSeal {
			// Once the source may freeze, there is no time to fetch a copy again: the group would wait for it at the takeover.
			invalid := wrong || fetching && a.State == movestate.AwaitingSeal
			c.Checks = append(c.Checks, Check{move, a.bytes, a.copy.state == copyVerified, fetching || wrong, invalid, a.State == movestate.AwaitingSeal, a.paused, e.modules.HoldsUp(move)})
		}
	}
	for move, t := range e.settling {
		if c.Reached = append(c.Reached, t.index); !t.inLog {
			c.Kept[move] = keyspace.Kept(move)
		}
	}
	slices.Sort(c.Reached)
	c.Reached = slices.Compact(c.Reached)
	return c
}

// Moving reports whether some move is under way, and not only kept fresh.
func (e *End) Moving() bool {
	for _, a := range e.arrivals {
		if a.State != movestate.KeepingFresh {
			return true
		}
	}
	return false
}

func (e *End) changeTasks(news bool) { e.changed = e.changed || news }

// TakeChanged reports, once, that Tasks or Moving may have something new for the replicas.
func (e *End) TakeChanged() (changed bool) {
	changed, e.changed = e.changed, false
	return changed
}
