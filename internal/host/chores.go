package host

import (
	"crypto/sha256"
	"slices"

	"meridian/internal/grid"
	"meridian/internal/store"
)

// Chores are what the group needs each of its replicas to do outside the log. Replicas tell the leader how
// far they are, and it sums that up in control.Facts.
type Chores struct {
	Compile [][sha256.Size]byte
	Copies  []Copy
	Offers  map[grid.MoveID]Offer
	// Reach lists the groups of which the leader is to say whether they answer.
	Reach []grid.GroupID
	// Reached lists, in order, indices of which the leader is to say when the replicas have applied them.
	Reached []uint64
	// Hollow is set while this replica lacks a copy that the group counts on.
	Hollow bool
	// Unprepared is set while that copy is of a move that the group has told the registry is prepared.
	Unprepared bool
}

// A Copy is a space to fetch from another group.
type Copy struct {
	Move           grid.MoveID
	Source         grid.GroupID
	Space          store.SpaceID
	Bytes          int64
	BytesPerSecond int64
	Paused         bool
}

// An Offer is a space that a destination may read, as it is at index Since or any later one.
type Offer struct {
	Space store.SpaceID
	Since uint64
	Bytes int64 // about
}

// Chores returns the chores if they have changed since it was last called, and otherwise nil.
func (h *Host) Chores() *Chores {
	if !h.choresChanged {
		return nil
	}
	h.choresChanged = false
	c := &Chores{Compile: h.compilingInOrder(), Offers: map[grid.MoveID]Offer{}}
	for move, d := range h.departures {
		if d.began != 0 {
			c.Offers[move] = Offer{d.service.space, d.began, d.service.sum.Bytes}
		}
		c.Reach = append(c.Reach, grid.Registry, d.destination)
	}
	for move, old := range h.oldCopies {
		if old.began != 0 {
			c.Offers[move] = Offer{Space: old.space, Since: old.began}
		}
	}
	for _, move := range inOrder(h.arrivals) {
		a := h.arrivals[move]
		if !a.copied {
			c.Copies = append(c.Copies, Copy{move, a.source, a.service.space, a.bytes, a.bytesPerSecond, a.paused})
		}
		if a.checkedAt != 0 {
			c.Reached = append(c.Reached, a.checkedAt)
		}
		c.Hollow = c.Hollow || a.hollow
		c.Unprepared = c.Unprepared || a.hollow && a.sealed
	}
	for _, index := range h.settling {
		c.Reached = append(c.Reached, index)
	}
	slices.Sort(c.Reach)
	slices.Sort(c.Reached)
	c.Reach, c.Reached = slices.Compact(c.Reach), slices.Compact(c.Reached)
	return c
}
