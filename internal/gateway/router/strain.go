package router

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// A group that is missing replicas may go at the pace of a slow follower, for as long as they are away. Its leader then says so at
// each tick, with how long an input waits for its log (pacing.Strain). That is no slow spell, so its queues get no patience:
//
//   - A queue in mailboxes is an overload as soon as its wait is twice the tolerance.
//   - The queue for its log is in order of arrival, and no mailbox shows it. So a share of all calls that lead to the group is refused,
//     which rises from none at the tolerance to all at twice that, as in RED (Floyd and Jacobson, 1993).
//
// See journal/a-weak-majority.md.

// A strain is what such a leader has last said.
type strain struct {
	group   grid.GroupID
	heardAt time.Duration
	wait    time.Duration
	share   float64 // of the calls that lead there, to refuse
	owed    float64 // refusals, so that they are evenly spread
}

// strains has one for each group that is strained.
type strains struct {
	all []*strain
	// shedding has those that have had a share. Every attempt avoids them, or it would wait in its group for a number that was refused.
	shedding grid.GroupSet
	shunned  grid.GroupList
}

func (s *strains) of(group grid.GroupID) *strain {
	for _, g := range s.all {
		if g.group == group {
			return g
		}
	}
	return nil
}

func (a *admitter) noteStrain(group grid.GroupID, now, wait time.Duration) {
	s := a.strains.of(group)
	if s == nil {
		s = &strain{group: group}
		a.strains.all = append(a.strains.all, s)
	}
	s.heardAt, s.wait = now, wait
	if s.share = min(max(float64(wait)/float64(a.limits.DelayTolerance.Get())-1, 0), 1); s.share > 0 {
		a.strains.shedding.Add(group)
	}
}

func (a *admitter) forgetStrains(now time.Duration) {
	s, left := &a.strains, grid.GroupSet(0)
	s.all = slices.DeleteFunc(s.all, func(g *strain) bool { return a.limits.DelayTolerance.Exceeded(now - g.heardAt) })
	for _, g := range s.all {
		left.Add(g.group)
	}
	s.shedding &= left
}

// outlasts reports whether a group is strained, and a wait in its mailboxes too long for that.
func (a *admitter) outlasts(group grid.GroupID, wait time.Duration) bool {
	return a.strains.of(group) != nil && a.limits.DelayTolerance.Exceeded(wait/2)
}

// avoided returns the groups that an attempt at one of a tenant's services is to avoid.
func (a *admitter) avoided(t *tenant) grid.GroupSet { return t.avoid | a.strains.shedding }

// logWait is 0 for a group that isn't strained.
func (s *strain) logWait() time.Duration {
	if s == nil {
		return 0
	}
	return s.wait
}

// shuns reports whether the next call is to be refused if it leads to the group.
func (s *strain) shuns() bool {
	if s == nil {
		return false
	}
	if s.owed += s.share; s.owed < 1 {
		return false
	}
	s.owed--
	return true
}

// shunnedFrom returns the grid.ClientCall.Shun of the next attempt at a group's service, which is valid until the one after.
func (s *strains) shunnedFrom(own grid.GroupID) grid.GroupList {
	s.shunned = s.shunned[:0]
	for _, g := range s.all {
		if g.group != own && g.shuns() {
			s.shunned.Add(g.group)
		}
	}
	return s.shunned
}
