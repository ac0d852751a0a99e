package moves

import (
	"slices"
	"time"

	"github.com/tidwall/btree"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves/schedule"
	"meridian/internal/statemachine/registry/record"
)

// admit has the scheduler say which moves run, and tells their ends. It reports whether a queued move waits for something that has a timeout.
func (c *Coordinator) admit() (blocked bool) {
	jobs := c.jobs[:0]
	c.underWay.Scan(func(_ uint64, m *record.Move) bool {
		job, ok := c.job(m), false
		job.Halting = m.Admitted && c.limits.HaltingAfter.Reached(c.since(m.Heard))
		if job.State, ok = c.jobState(m); ok {
			jobs = append(jobs, job)
		}
		return true
	})
	for key, line := range c.queued { // the scheduler puts those that wait in order
		next := c.walk(line, &blocked)
		for range key.Shown(c.limits) {
			job, ok := next()
			if !ok {
				break
			}
			jobs = append(jobs, job)
		}
	}
	hold, start := schedule.Decide(c.limits, jobs, c.slowdowns())
	for _, id := range hold {
		c.env.Note("copy held for a better one")
		m := c.move(uint64(id))
		m.Admitted = false
		c.reschedule(m, c.pace)
	}
	for _, id := range start {
		c.reschedule(c.move(uint64(id)), c.start)
	}
	c.jobs = jobs
	return blocked
}

func jobOf(m *record.Move) schedule.Job {
	v := m.View
	return schedule.Job{
		Index: int(v.Id), Order: v.Order, Source: v.Source, Destination: v.Destination, Bytes: v.Bytes, Load: m.Load,
		Staged: v.Staged, Precopied: m.Precopied, Urgent: m.Urgent, Throttled: v.RateLimit != 0,
	}
}

// job is jobOf with what depends on the move's groups. Until one of them has named its slowdown, moves start slowly.
func (c *Coordinator) job(m *record.Move) schedule.Job {
	job := jobOf(m)
	_, named := c.slowdownOf(m)
	job.Copied = named && (c.env.Limits.Move.SmallBytes.Exceeded(job.Bytes) || c.sparesLogs(m))
	return job
}

// busySlowdown is that of a group whose calls take two fifths of its time. One that is nearly idle comes to half of that in a drain.
const busySlowdown = 800

// givesWay reports whether a move may take longer for the sake of its groups' calls.
func givesWay(m *record.Move) bool { return m.OfMany && !m.Urgent }

// sparesLogs reports whether a move is to be a copy even if it is small enough for the logs. A copy costs more, but has only idle time.
// In the log a few hundred KiB hold up all calls of both groups for as long as an entry or two take, and a large order would do so again and again.
func (c *Coordinator) sparesLogs(m *record.Move) bool {
	percent, named := c.slowdownOf(m)
	return givesWay(m) && c.limits.MoveCostBytes.Exceeded(m.View.Bytes) && (!named || percent >= busySlowdown)
}

// slowdownOf returns the larger of those that a move's groups have named.
func (c *Coordinator) slowdownOf(m *record.Move) (percent uint32, named bool) {
	for _, s := range c.state.Slowdowns {
		if s.Group == m.View.Source || s.Group == m.View.Destination {
			percent, named = max(percent, s.Percent), true
		}
	}
	return percent, named
}

// walk returns a function that gives a line's next move that waits only for room.
func (c *Coordinator) walk(line *btree.BTreeG[place], blocked *bool) (next func() (schedule.Job, bool)) {
	at := 0
	next = func() (schedule.Job, bool) {
		for ; at < line.Len(); at++ {
			p, _ := line.GetAt(at)
			obstacle := c.obstacle(p.move)
			if obstacle == noObstacle {
				job := c.job(p.move)
				job.Behind, at = next, at+1
				return job, true
			}
			if *blocked = *blocked || obstacle > heldForRollout; obstacle < moduleNotCompiled { // any other is the whole line's
				break
			}
		}
		return schedule.Job{}, false
	}
	return next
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
func (c *Coordinator) slowdowns() map[uint32]uint32 {
	var begun, queued [grid.Registry + 1]bool
	for line := range c.queued {
		queued[line.Source], queued[line.Destination] = true, true
	}
	c.underWay.Scan(func(_ uint64, m *record.Move) bool {
		begun[m.View.Source], begun[m.View.Destination] = true, true
		return true
	})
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
	migrationUndecided // its source is withdrawing that, or has run it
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
	case s.Migration != 0 && v.Phase == apiv1.Phase_PHASE_QUEUED && !v.Staged:
		return migrationUndecided
	case !s.Deleted && !c.grid.Compiled(v.Destination, s.Module):
		return moduleNotCompiled
	}
	return noObstacle
}
