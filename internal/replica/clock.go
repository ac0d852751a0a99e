package replica

import (
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
)

// This file finds the steady time that a leader puts in the log, and wall.go the wall time. machine/clock.go says
// what they are for.

// firstSteadyTime is where a new group's steady time starts, so that the zero Time is long ago.
const firstSteadyTime = grid.Time(24 * time.Hour)

// A steadyClock carries the group's steady time forward by this replica's monotonic clock. Every time that it is
// given was read in the past, so it can lag the clock that it follows, but can't run ahead of that.
type steadyClock struct {
	world  world.World
	offset time.Duration // from Elapsed
	known  bool
}

func (c *steadyClock) observe(t grid.Time) {
	if offset := time.Duration(max(t, firstSteadyTime)) - c.world.Elapsed(); !c.known || offset > c.offset {
		c.offset, c.known = offset, true
	}
}

// now returns 0 until the clock has observed a time.
func (c *steadyClock) now() grid.Time {
	if !c.known {
		return 0
	}
	return grid.Time(c.world.Elapsed() + c.offset)
}

// No two entries may be further apart in steady time than in real time, or outcomes would expire early. Within a term
// that holds, because the leader doesn't set its clock once it has stamped an entry. Between terms the time may have
// stood still, so a clock that follows an earlier leader's may be far ahead. A new leader therefore goes on only from
// the clocks that follow the term of the last stamp in its log.

// A followerClock follows the clock of the leader whose stamps the replica has last applied.
type followerClock struct {
	steadyClock
	term  uint64
	stamp grid.Time // the last
}

// follow takes the state machine's time, and the term of its last entry. An empty entry changes nothing.
func (c *followerClock) follow(stamp grid.Time, term uint64) {
	if c.known && stamp == c.stamp {
		return
	}
	c.known = c.known && term == c.term
	c.term, c.stamp = term, stamp
	c.observe(stamp)
}

// A leaderClock gives the stamps of one term.
type leaderClock struct {
	steadyClock
	continues uint64 // the term of the last stamp in the log; 0 if that is unknown, or once this term has made one
}

func newLeaderClock(r *Replica) leaderClock {
	c := leaderClock{steadyClock: steadyClock{world: r.world}}
	base, _ := r.log.Base()
	if entry, term := r.lastUnapplied(func(e machine.Opened) bool { return e.Stamp != 0 }); term != 0 {
		c.continues = term
		c.observe(entry.Stamp)
	} else if r.state.applied >= base {
		c.continues = r.steady.term
	}
	return c
}

// lastUnapplied returns the last of this build's entries that matches and has yet to be applied. Its term is 0 if there is none.
func (r *Replica) lastUnapplied(matches func(machine.Opened) bool) (entry machine.Opened, term uint64) {
	base, _ := r.log.Base()
	for index := r.log.Last(); index > max(base, r.state.applied); index-- {
		entries, err := r.log.Entries(index, index+1, 0)
		if err != nil {
			r.fail(err)
			break
		}
		if entry, err := r.build.OpenEntry(entries[0].Data); err == nil && matches(entry) {
			return entry, entries[0].Term
		}
	}
	return machine.Opened{}, 0
}

// take is given each status, the leader's own too.
func (c *leaderClock) take(s *control.ReplicaStatus) {
	switch {
	case s.SteadyTime == 0:
	case c.continues != 0 && s.SteadyTerm == c.continues:
		c.observe(grid.Time(s.SteadyTime))
	default:
		c.observe(grid.Time(s.LastStamp))
	}
}

// knowsTime reports whether the leader can stamp an entry.
func (l *leader) knowsTime() bool {
	return l.observations.steady.known && l.observations.wall.known && !l.awaitsClocks()
}

// stamp returns the steady time for an entry, and its observations with the wall time added if that has changed.
func (l *leader) stamp(observations *control.Observations) (grid.Time, *control.Observations) {
	now := l.observations.steady.now()
	l.observations.steady.continues = 0
	if l.r.cfg.Limits.Clock.WallPrecision.Exceeded(l.wallChange()) {
		if observations == nil {
			observations = new(control.Observations)
		}
		observations.Wall = new(int64(now.Add(l.wallOffset())))
	}
	return now, observations
}
