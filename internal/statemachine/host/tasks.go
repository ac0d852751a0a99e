package host

import (
	"crypto/sha256"
	"math"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// Tasks are what the group needs each of its replicas to do outside the log. Replicas tell the leader how
// far they are, and it sums that up in control.Observations.
type Tasks struct {
	Compile [][sha256.Size]byte
	Copies  []Copy
	Offers  map[grid.MoveID]Offer
	Moving  bool // some move is under way, and not only kept fresh
	// Kept says, from a move's takeover until it is settled, where a replica may keep the service as it arrived, for its peers.
	Kept map[grid.MoveID]store.SpaceID
	// Sealed has, from a move's seal until its takeover, the service as it will arrive, if this replica has verified that.
	Sealed map[grid.MoveID]*store.Duplicate
	// Lacking lists the moves whose writes are coming, or all have, and of which this replica has no verified copy.
	Lacking []uint64
	// Checks lists the moves that may not be sealed unless a majority has verified its copies.
	Checks []Check
	// Reach lists the groups of which the leader is to say whether they answer.
	Reach []grid.GroupID
	// Reached lists, in order, indices of which the leader is to say when they are stable, and the replicas have applied them.
	Reached []uint64
}

// IsNewsAfter reports whether a follower that has had other tasks has anything new to tell its leader. Most steps of a move are the
// leader's own doing, or concern only what the source serves.
func (t *Tasks) IsNewsAfter(before *Tasks) bool {
	isNew := func(index uint64) bool { return !slices.Contains(before.Reached, index) }
	sameWord := func(a, b Check) bool { return a.Move == b.Move && a.Verified == b.Verified && a.Invalid == b.Invalid }
	return !slices.Equal(t.Lacking, before.Lacking) || !slices.EqualFunc(t.Checks, before.Checks, sameWord) || slices.ContainsFunc(t.Reached, isNew)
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

// An Offer is a space that a destination may read, as it is at index Since or any later one.
type Offer struct {
	Space    store.SpaceID
	Since    uint64
	Bytes    int64        // about
	InRounds bool         // its changes are kept too
	Mirrored uint64       // the index at which its mirror started; 0 before that, and if the whole service goes as Changes
	Reader   grid.GroupID // the destination, and no other group may read it
}

// mayBeFetched is false for a service that goes through the log, and until its mirror starts for any that has no rounds.
func (o Offer) mayBeFetched() bool { return !o.wentInLog() }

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

// offers returns the spaces that destinations may read.
func (h *Host) offers() map[grid.MoveID]Offer {
	offers := map[grid.MoveID]Offer{}
	for move, d := range h.departures {
		if d.offer.mayBeFetched() {
			offers[move] = d.offer
		}
	}
	for move, old := range h.oldCopies {
		if old.offer.mayBeFetched() {
			offers[move] = old.offer
		}
	}
	return offers
}

// track tells the store of which spaces it is to keep the changes. Changes that are larger than the service aren't
// worth keeping: it is cheaper to copy it again.
//
// On full disks a paused move keeps only what there is room for. One that runs may never end if it does the same, and
// it is what brings the space back. So its changes go only once they are pushing the group well past refusing writes.
func (h *Host) track() {
	var spaces []store.Tracked
	offers, disk := h.offers(), h.disk.usage()
	for _, move := range inOrder(offers) {
		if o := offers[move]; o.InRounds {
			keep := max(o.Bytes, h.moves.KeptChangesBytes.Use())
			d := h.departures[move]
			if d != nil && d.state == movestate.Staged { // only a replica that has been away needs more than the last few
				keep = min(max(o.Bytes, h.moves.KeptChangesBytes.Get()/8), h.moves.KeptChangesBytes.Get())
			}
			if d != nil && d.paused || !disk.Allows(diskspace.LargeReply) {
				keep = min(keep, disk.Room()/int64(len(offers)))
			}
			spaces = append(spaces, store.Tracked{Space: o.Space, KeepBytes: keep, Staged: d != nil && d.state.IsStaged()})
		}
	}
	h.env.Store.Track(spaces)
}

// changeTasks is for a step that may be no news to the replicas. New tasks cost each of them a wait for the commit and a status,
// and the leader a review.
func (h *Host) changeTasks(news bool) { h.tasksChanged = h.tasksChanged || news }

// Tasks returns the tasks if they have changed since it was last called, and otherwise nil.
func (h *Host) Tasks() *Tasks {
	if !h.tasksChanged {
		return nil
	}
	h.tasksChanged = false
	c := &Tasks{Compile: h.compilingInOrder(), Offers: h.offers(), Kept: map[grid.MoveID]store.SpaceID{}, Sealed: map[grid.MoveID]*store.Duplicate{}}
	for _, d := range h.departures {
		if c.Moving = c.Moving || d.state != movestate.Staged; d.state.IsStaged() {
			continue
		}
		c.Reach = append(c.Reach, grid.Registry, d.destination)
	}
	var fetched []grid.MoveID
	for move, a := range h.arrivals {
		if c.Moving = c.Moving || a.state != movestate.KeepingFresh; a.isFetched() {
			fetched = append(fetched, move)
		}
	}
	slices.Sort(fetched)
	for _, move := range fetched {
		a := h.arrivals[move]
		fetching, wrong := a.copy.state == copyFetching, a.copy.state == copyWrong
		if fetching && a.state != movestate.Refused {
			c.Copies = append(c.Copies, Copy{
				Move: move, Source: a.source, Space: a.service.space, Bytes: a.bytes, BytesPerSecond: a.bytesPerSecond, Paused: a.paused, Load: a.load,
				Until: a.copy.until, Sealed: a.state == movestate.Prepared, Urgent: a.urgent, Staged: a.state.IsStaged(), KeptFresh: a.state == movestate.KeepingFresh,
			})
		}
		if a.state.IsFollowing() && a.copy.state != copyVerified {
			c.Lacking = append(c.Lacking, uint64(move))
		} else if a.state == movestate.Prepared {
			c.Sealed[move] = a.final(math.MaxUint64)
		}
		if a.state == movestate.Verifying || a.state == movestate.AwaitingSeal {
			// Once the source may freeze, there is no time to fetch a copy again: the group would wait for it at the takeover.
			invalid := wrong || fetching && a.state == movestate.AwaitingSeal
			c.Checks = append(c.Checks, Check{move, a.bytes, a.copy.state == copyVerified, fetching || wrong, invalid, a.state == movestate.AwaitingSeal, a.paused, h.residences.awaitedBy(move) != nil})
		}
	}
	for move, t := range h.settling {
		if c.Reached = append(c.Reached, t.index); !t.inLog {
			c.Kept[move] = keptSpace(move)
		}
	}
	h.toldMoving = c.Moving
	slices.Sort(c.Reach)
	slices.Sort(c.Reached)
	c.Reach, c.Reached = slices.Compact(c.Reach), slices.Compact(c.Reached)
	return c
}
