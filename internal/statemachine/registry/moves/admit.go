package moves

import (
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves/schedule"
	"meridian/internal/statemachine/registry/record"
)

// admit has the scheduler say which moves run, and tells their ends.
func (c *Coordinator) admit() {
	moves, jobs := c.Active(), c.jobs[:0]
	queued := map[schedule.Queue]int{}
	for i, m := range moves {
		v := m.View
		job := schedule.Job{
			Index: i, Order: v.Order, Source: v.Source, Destination: v.Destination, Bytes: v.Bytes, Load: m.Load,
			Staged: v.Staged, Precopied: m.Precopied, Urgent: m.Urgent, Throttled: v.RateLimit != 0,
			Halting: m.Admitted && c.limits.HaltingAfter.Reached(c.since(m.Heard)),
		}
		queue, ok := schedule.QueueOf(c.limits, &job), false
		if !m.Admitted && Undecided(m) && queued[queue] > c.limits.RoomMoves.Get() {
			continue // those ahead of it would fill the room
		}
		if job.State, ok = c.jobState(m); ok {
			if jobs = append(jobs, job); job.State == schedule.Waiting {
				queued[queue]++
			}
		}
	}
	hold, start := schedule.Decide(c.limits, jobs, c.slowdowns(moves))
	for _, i := range hold {
		c.env.Note("copy held for a better one")
		moves[i].Admitted = false
		c.reschedule(moves[i], c.pace)
	}
	for _, i := range start {
		c.reschedule(moves[i], c.start)
	}
	c.jobs = jobs
}

// reschedule takes a step for the scheduler. That doesn't put off the timeout of a copy whose source is silent, or other
// moves could keep it from ever ending.
func (c *Coordinator) reschedule(m *record.Move, step func(*record.Move)) {
	heard := m.Heard
	if step(m); c.silent(m.View.Source) {
		m.Heard = heard
		c.keep(m)
	}
}

// slowDown takes a group's word of how its callers fare.
func (c *Coordinator) slowDown(group, percent uint32) {
	c.state.Slowdowns = slices.DeleteFunc(c.state.Slowdowns, func(s *record.Slowdown) bool { return s.Group == group })
	c.state.Slowdowns = append(c.state.Slowdowns, &record.Slowdown{Group: group, Percent: percent, Needed: c.state.Stamp})
}

// slowdowns returns the percentages by group. It forgets that of a group which has had no moves for a while, as its leader has.
// A leader that has any move, even a paused one, doesn't repeat itself, however long the registry's clock has stood still.
func (c *Coordinator) slowdowns(moves []*record.Move) map[uint32]uint32 {
	var begun, queued [grid.Registry + 1]bool
	for _, m := range moves {
		if v := m.View; v.Phase == apiv1.Phase_PHASE_QUEUED {
			queued[v.Source], queued[v.Destination] = true, true
		} else if !v.Ready {
			begun[v.Source], begun[v.Destination] = true, true
		}
	}
	c.state.Slowdowns = slices.DeleteFunc(c.state.Slowdowns, func(s *record.Slowdown) bool {
		return !begun[s.Group] && c.limits.SilentAfter.Reached(time.Duration(c.state.Stamp-s.Needed))
	})
	percents := map[uint32]uint32{}
	for _, s := range c.state.Slowdowns {
		if percents[s.Group] = s.Percent; begun[s.Group] || queued[s.Group] {
			s.Needed = c.state.Stamp
		}
	}
	return percents
}

// nearlyCopied is the share of its bytes from which a copy is not held any more. Its mirror may have begun.
const nearlyCopied = 0.9

// jobState returns false for a move that neither has room nor could use any.
func (c *Coordinator) jobState(m *record.Move) (schedule.State, bool) {
	switch v := m.View; {
	case !Undecided(m): // a destination that has stalled must not keep later moves from reaching their own timeouts
		return schedule.Settling, !m.Settled && !c.limits.StalledAfter.Reached(c.since(m.Heard))
	case !m.Admitted:
		return schedule.Waiting, !v.Ready && c.obstacle(m) == noObstacle
	case v.Phase == apiv1.Phase_PHASE_COPYING && (v.Staged || float64(v.Copied) < nearlyCopied*float64(v.Bytes)):
		return schedule.Copying, true
	}
	return schedule.Finishing, true
}

// resumable reports whether a move's copy has been interrupted. Only its destination needs to be told to go on with that.
func resumable(m *record.Move) bool {
	return !m.Admitted && m.Expected && m.InRounds && !m.Precopied && m.View.Phase == apiv1.Phase_PHASE_COPYING
}

// An obstacle keeps a move from starting, whatever room there is.
type obstacle int

const (
	noObstacle obstacle = iota
	pausedByOperator
	heldForRollout
	silentSource
	silentDestination
	moduleNotCompiled
)

// obstacle keeps moves that can't get on from holding room that others could use.
func (c *Coordinator) obstacle(m *record.Move) obstacle {
	switch v, s := m.View, c.grid.Service(m.Service); {
	case v.Paused:
		return pausedByOperator
	case v.Phase == apiv1.Phase_PHASE_QUEUED && c.state.Rollout.GetHoldsMoves():
		return heldForRollout
	case c.silent(v.Source) && !resumable(m):
		return silentSource
	case c.silent(v.Destination):
		return silentDestination
	case !s.Deleted && !c.grid.Compiled(v.Destination, s.Module):
		return moduleNotCompiled
	}
	return noObstacle
}
