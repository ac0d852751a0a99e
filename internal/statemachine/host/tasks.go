package host

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/arrival"
	"meridian/internal/statemachine/host/departure"
	"meridian/internal/statemachine/host/modules"
)

// Tasks are what the group needs each of its replicas to do outside the log. Replicas tell the leader how
// far they are, and it sums that up in control.Observations.
type Tasks struct {
	Compile []modules.Hash
	Offers  map[grid.MoveID]Offer
	// Reach lists the groups of which the leader is to say whether they answer.
	Reach []grid.GroupID
	arrival.Tasks
	Moving bool // some move is under way, and not only kept fresh
}

// The kinds of task.
type (
	Offer = departure.Offer
	Copy  = arrival.Copy
	Check = arrival.Check
	Claim = arrival.Claim
)

// IsNewsAfter reports whether a follower that has had other tasks has anything new to tell its leader. Most steps of a move are the
// leader's own doing, or concern only what the source serves.
func (t *Tasks) IsNewsAfter(before *Tasks) bool {
	isNew := func(index uint64) bool { return !slices.Contains(before.Reached, index) }
	sameWord := func(a, b Check) bool { return a.Move == b.Move && a.Verified == b.Verified && a.Invalid == b.Invalid }
	return !slices.Equal(t.Lacking, before.Lacking) || !slices.EqualFunc(t.Checks, before.Checks, sameWord) || slices.ContainsFunc(t.Reached, isNew)
}

// takeTasksChanged asks each part, which keeps quiet about a step that is no news to the replicas. New tasks cost each of them
// a wait for the commit and a status, and the leader a review.
func (h *Host) takeTasksChanged() bool {
	changed := [...]bool{h.tasksChanged, h.modules.TakeChanged(), h.departures.TakeChanged(), h.arrivals.TakeChanged()}
	h.tasksChanged = false
	return slices.Contains(changed[:], true)
}

// Tasks returns the tasks if they have changed since it was last called, and otherwise nil.
func (h *Host) Tasks() *Tasks {
	if !h.takeTasksChanged() {
		return nil
	}
	h.toldMoving = h.departures.Moving() || h.arrivals.Moving()
	return &Tasks{h.modules.Compiling(), h.departures.Offers(), h.departures.Reach(), h.arrivals.Tasks(), h.toldMoving}
}
