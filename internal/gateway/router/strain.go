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
//     which rises from none at the tolerance to all at twice that, as in RED (Floyd and Jacobson, 1993). A few calls to quiet services
//     are let in all the same, so that the neighbours of some busy ones are served.
//
// See journal/a-weak-majority.md.

// A strain is what such a leader has last said.
type strain struct {
	group   grid.GroupID
	heardAt time.Duration
	wait    time.Duration
	share   float64 // of the calls that lead there, to refuse
	owed    float64 // refusals, so that they are evenly spread
	spared  int     // how many such calls may now be let in. Each word of the leader's adds one
}

// strains has one for each group that is strained.
type strains struct {
	all []*strain
	// shedding has those that have had a share. Every attempt avoids them, or it would wait in its group for a number that was refused.
	shedding grid.GroupSet
	shunned  grid.GroupList

	heardAt time.Duration // from any such leader, heeded or not
	polls   int           // the calls that had long waited for their services when the first of them spoke. Those are no pile
}

func (s *strains) of(group grid.GroupID) *strain {
	for _, g := range s.all {
		if g.group == group {
			return g
		}
	}
	return nil
}

// takeStrain heeds a leader once calls have piled up. A few callers that wait for their answers, as through a restart, gain nothing from refusals.
// It then does so until the strain ends, or the pile would be kept at that size.
func (t *tracker) takeStrain(group grid.GroupID, wait time.Duration) {
	s := &t.admitter.strains
	if s.heardAt == 0 || t.limits.DelayTolerance.Exceeded(t.now-s.heardAt) {
		s.polls = t.countTakenBefore(t.now - pollTolerances*t.limits.DelayTolerance.Get())
	}
	if s.heardAt = t.now; s.of(group) != nil || t.limits.PiledCalls.Reached(max(0, t.open-s.polls)) {
		t.admitter.noteStrain(group, t.now, wait)
	}
}

// pollTolerances of DelayTolerance are longer than a leader takes to find that it is strained.
const pollTolerances = 4

func (t *tracker) countTakenBefore(at time.Duration) (n int) {
	for _, s := range t.active {
		for c := s.calls.first; c != nil; c = c.links[byArrival].next {
			if c.takenAt != 0 && c.takenAt < at {
				n++
			}
		}
	}
	return n
}

func (a *admitter) noteStrain(group grid.GroupID, now, wait time.Duration) {
	s := a.strains.of(group)
	if s == nil {
		s = &strain{group: group, spared: a.limits.SparedCalls.Get()}
		a.strains.all = append(a.strains.all, s)
	}
	s.heardAt, s.wait, s.spared = now, wait, a.limits.SparedCalls.Clamp(s.spared+1)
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

// shuns reports whether the next call is to be refused if it leads to the group. Quiet says that its service is.
func (s *strain) shuns(quiet bool) bool {
	if s.owed += s.share; s.owed < 1 {
		return false
	}
	if s.owed--; quiet && s.spared > 0 {
		s.spared--
		return false
	}
	return true
}

// unrefused is true of a service that has lately had no call refused. If it has no other under way either, it is quiet.
func (s *service) unrefused(now time.Duration) bool {
	return now >= s.floodsUntil && (s.refused.total == 0 || now-s.refused.second >= 2*time.Second)
}

// shunnedFrom returns the grid.ClientCall.Shun of the next attempt at a service, which is valid until the one after.
func (s *strains) shunnedFrom(from *service, now time.Duration) grid.GroupList {
	s.shunned = s.shunned[:0]
	for _, g := range s.all {
		if g.group != from.group.id && g.shuns(from.work <= 1 && from.unrefused(now)) {
			s.shunned.Add(g.group)
		}
	}
	return s.shunned
}
