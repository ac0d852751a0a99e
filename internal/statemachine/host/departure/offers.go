package departure

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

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

// Offers returns the spaces that destinations may read.
func (e *End) Offers() map[grid.MoveID]Offer {
	offers := map[grid.MoveID]Offer{}
	for move, d := range e.departures {
		if d.offer.mayBeFetched() {
			offers[move] = d.offer
		}
	}
	for move, old := range e.oldCopies {
		if old.offer.mayBeFetched() {
			offers[move] = old.offer
		}
	}
	return offers
}

// Track tells the store of which spaces it is to keep the changes. Changes that are larger than the service aren't
// worth keeping: it is cheaper to copy it again.
//
// On full disks a paused move keeps only what there is room for. One that runs may never end if it does the same, and
// it is what brings the space back. So its changes go only once they are pushing the group well past refusing writes.
func (e *End) Track() {
	var spaces []store.Tracked
	offers, disk := e.Offers(), e.disk.Usage()
	for _, move := range movestate.InOrder(offers) {
		if o := offers[move]; o.InRounds {
			keep := max(o.Bytes, e.limits.KeptChangesBytes.Use())
			d := e.departures[move]
			if d != nil && d.State == movestate.Staged { // only a replica that has been away needs more than the last few
				keep = min(max(o.Bytes, e.limits.KeptChangesBytes.Get()/8), e.limits.KeptChangesBytes.Get())
			}
			if d != nil && d.paused || !disk.Allows(diskspace.LargeReply) {
				keep = min(keep, disk.Room()/int64(len(offers)))
			}
			spaces = append(spaces, store.Tracked{Space: o.Space, KeepBytes: keep, Staged: d != nil && d.State.IsStaged()})
		}
	}
	e.env.Store.Track(spaces)
}

// Offered returns, in order, the moves whose copies can be fetched from this group.
func (e *End) Offered() []grid.MoveID {
	if len(e.departures)+len(e.oldCopies) == 0 {
		return nil
	}
	return movestate.InOrder(e.Offers())
}

// Reach returns, in order, the groups whose answers a freeze may need.
func (e *End) Reach() (groups []grid.GroupID) {
	for _, d := range e.departures {
		if !d.State.IsStaged() {
			groups = append(groups, grid.Registry, d.Destination)
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// Moving reports whether some move is under way, and not only kept fresh.
func (e *End) Moving() bool {
	for _, d := range e.departures {
		if d.State != movestate.Staged {
			return true
		}
	}
	return false
}

func (e *End) changeTasks(news bool) { e.changed = e.changed || news }

// TakeChanged reports, once, that Offers, Reach or Moving may have something new for the replicas.
func (e *End) TakeChanged() (changed bool) {
	changed, e.changed = e.changed, false
	return changed
}
