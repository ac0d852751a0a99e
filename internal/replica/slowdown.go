package replica

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/replica/transfer"
	"meridian/internal/statemachine/machine"
)

// A small move's copy can't be slowed for the sake of calls, since its mirror runs meanwhile. So it is their number that follows the
// callers' waits: a leader tells the registry, through its log, by how much to divide its group's room for them. An order starts
// at the slowest, because a first burst builds a backlog that outlasts it by seconds. See journal/short-mirrors.md.

// A slowdown belongs to a leader.
type slowdown struct {
	percent    uint32 // of the time that moves would take at full speed, beyond that
	beganAt    time.Duration
	steppedAt  time.Duration
	movingAt   time.Duration
	keptUpAt   time.Duration // when it was last not overloaded, before the moves began
	running    bool          // there have lately been moves
	wary       bool          // calls have been delayed since those began
	overloaded bool          // it has been since before they did, so they are not the cause, and may be the cure
	due        bool          // the registry has yet to be told, with the next entry
}

const (
	// slowdownStep is the part of itself by which the moves' speed falls in an interval, and at first rises. After a fall it rises half as fast.
	slowdownStep = 4
	// slowdownMemory is after how many intervals without a move the next starts afresh.
	slowdownMemory = 10
	// easingIntervals is after how many the greatest slowdown falls by one.
	easingIntervals = 7
	// overloadedIntervals is after how many an overload is more than a hiccup.
	overloadedIntervals = 3
)

// timeEntry is called when an entry's results may leave.
func (l *leader) timeEntry(out *machine.Output) {
	l.waits.Add(l.r.world.Elapsed(), transfer.Entry{
		Wait: max(0, l.observations.steady.now().Sub(out.Now)), Steps: int64(l.proposer.budget.last.turns.Steps),
		Backlogged: out.Wake <= out.Now, Copying: l.r.state.tasks.Moving,
	})
}

// verdict is what copies are told. Those out of an overloaded group go faster, so an overload that they may have caused is only a delay.
func (s *slowdown) verdict(strain control.Strain) control.Strain {
	if strain == control.Strain_OVERLOADED && !s.overloaded {
		return control.Strain_DELAYED
	}
	return strain
}

// slowest returns the most that moves are slowed, in percent of their time at full speed. It falls as they go on, so that an order of
// hundreds ends in seconds. The first are the busiest services, whose mirrors cost most.
func (s *slowdown) slowest(l *limits.Set, now time.Duration) int {
	first, eased := l.Registry.MaxSlowdown.Get(), int((now-s.beganAt)/l.Transfer.RateInterval.Get()/easingIntervals)
	return 100 * max(first-eased, l.Transfer.SlowestMoves.Clamp(first))
}

// step is called at each tick.
func (s *slowdown) step(l *limits.Set, now time.Duration, strain control.Strain, moving bool) {
	interval := &l.Transfer.RateInterval
	if moving {
		s.movingAt = now
	}
	if !moving && (!s.running || interval.Reached((now-s.movingAt)/slowdownMemory)) {
		if strain != control.Strain_OVERLOADED || s.running {
			s.keptUpAt = now
		}
		*s = slowdown{keptUpAt: s.keptUpAt, overloaded: interval.Reached((now - s.keptUpAt) / overloadedIntervals)}
		return
	}
	if !s.running {
		s.running, s.beganAt, s.steppedAt, s.due = true, now, now, true
		s.percent = uint32(s.slowest(l, now) - 100)
	}
	if !moving || !interval.Reached(now-s.steppedAt) {
		return
	}
	whole := int(100 + s.percent)
	switch s.overloaded = s.overloaded && strain != control.Strain_CALM; {
	case s.overloaded:
		whole = 100
	case strain != control.Strain_CALM:
		whole, s.wary = whole*slowdownStep/(slowdownStep-1), true
	case s.wary:
		whole = whole * 2 * slowdownStep / (2*slowdownStep + 1)
	default:
		whole = whole * slowdownStep / (slowdownStep + 1)
	}
	percent := uint32(min(max(whole, 100), s.slowest(l, now)) - 100)
	s.percent, s.steppedAt, s.due = percent, now, s.due || percent != s.percent
}
