package budget

import (
	"time"

	"meridian/internal/platform/limits"
)

// A Governor sets a group's share. It belongs to a leader, and has no clock.
//
// Idle CPUs don't show a full disk or link, but entries then take longer than usual, and the share falls. What is usual is learnt
// only while the work can't be the cause: when there is none, or it is at its floor. So a long copy doesn't get used to its own
// delays, and a change of load holds it down only for a moment.
type Governor struct {
	limits     *limits.Budget
	grant      Grant
	backlogged bool // in the last interval, every entry left calls waiting
	wary       bool // calls have been delayed since the work began

	// Of the present interval:
	beganAt time.Duration
	waited  time.Duration
	entries int
	cleared bool // one of those has left no call waiting

	turns, turnsBefore time.Duration // see Entry; and when the interval began
	handling           float64       // the share of the time that those have lately taken

	steps    int64
	calledAt time.Duration // when those last changed
	keptUpAt time.Duration // when it last had no backlog, or moves were running

	usual, spread time.Duration // of the intervals' mean waits
	learnt        int           // intervals, up to usualIntervals
	quick         int           // intervals in a row whose wait was under half of the usual
}

const (
	// step is the part of itself by which the share falls in an interval, and at first rises. After a fall it rises half as fast.
	step = 0.25
	// firstPart is the part of its room with which work starts. A first burst builds a backlog that outlasts it by seconds.
	firstPart = 1.0 / 3
	// idlePart is the floor of ForMoves for a group that is all idle.
	idlePart = 0.5
	// callsPerTurns is about how many times as long as their turns calls take of the entries.
	callsPerTurns = 2
	// usualIntervals is over about how many the usual wait is averaged.
	usualIntervals = 16
	// leastIntervals are learnt whatever else runs, since a new leader has nothing to go by.
	leastIntervals = 8
	// A wait is a delay if it exceeds the usual by one part in delayShare, and by so many times their spread.
	delayShare   = 3
	delaySpreads = 2
	// overloadedIntervals is after how many a backlog is more than a hiccup.
	overloadedIntervals = 3
)

// NewGovernor returns one that grants the floor.
func NewGovernor(l *limits.Budget, now time.Duration) Governor {
	return Governor{limits: l, grant: Grant{Share: Floor}, beganAt: now, keptUpAt: now, calledAt: now}
}

// An Entry is what a Governor is told of one.
type Entry struct {
	Wait       time.Duration // from its proposal until a majority had its results
	Steps      int64         // that the group's services have taken so far
	Turns      time.Duration // that those have taken
	Backlogged bool          // it left calls waiting
}

// Add takes an entry whose results can leave now.
func (g *Governor) Add(now time.Duration, e Entry) {
	g.waited, g.entries, g.cleared = g.waited+e.Wait, g.entries+1, g.cleared || !e.Backlogged
	if g.turns = e.Turns; e.Steps != g.steps {
		g.steps, g.calledAt = e.Steps, now
	}
}

// Inputs are what a leader knows at a tick.
type Inputs struct {
	Room    float64 // that a majority of the replicas have: see Account.Room
	Working bool    // some replica has lately charged work to its account
	Moving  bool    // a move is under way
}

// Step is called at each tick.
func (g *Governor) Step(now time.Duration, in Inputs) {
	if !g.limits.Interval.Reached(now - g.beganAt) {
		return
	}
	handling := min(max(float64(g.turns-g.turnsBefore)/float64(now-g.beganAt), 0), 1)
	g.handling, g.turnsBefore = g.handling+(handling-g.handling)/roomIntervals, g.turns
	switch {
	case g.uncalled(now):
		g.grant, g.keptUpAt = unlimited, now
	case g.entries > 0:
		g.judge(now, in)
	}
	g.beganAt, g.waited, g.entries, g.cleared = now, 0, 0, false
}

// uncalled reports whether nobody is there to be delayed.
func (g *Governor) uncalled(now time.Duration) bool {
	return now-g.calledAt > staleIntervals*g.limits.Interval.Get()
}

func (g *Governor) judge(now time.Duration, in Inputs) {
	wait, working, share := g.waited/time.Duration(g.entries), in.Working || in.Moving, g.grant.Share
	delayed := !g.cleared || g.learnt > 0 && g.noticed(wait-g.usual)
	if g.quick++; wait >= g.usual/2 {
		g.quick = 0
	} else if g.quick >= leastIntervals { // a spell of long waits, such as an import, must not hide the next delay
		g.learnt, g.quick = 0, 0
	}
	if !working || share <= Floor || g.learnt < leastIntervals {
		g.learn(wait)
	}
	if g.backlogged = !g.cleared; g.cleared || in.Moving {
		g.keptUpAt = now
	}
	backlogLasts := g.limits.Interval.Reached((now - g.keptUpAt) / overloadedIntervals)
	g.grant.Overloaded = backlogLasts || g.grant.Overloaded && delayed
	switch {
	case !working:
		share, g.wary = in.Room*firstPart, false
	case delayed:
		share, g.wary = share*(1-step), true
	case g.wary:
		share *= 1 + step/2
	default:
		share *= 1 + step
	}
	g.grant.Share = max(min(share, in.Room), Floor)
}

func (g *Governor) noticed(delay time.Duration) bool {
	return delay > max(g.usual/delayShare, delaySpreads*g.spread) && g.limits.UnnoticedWait.Exceeded(delay)
}

func (g *Governor) learn(wait time.Duration) {
	g.learnt = min(g.learnt+1, usualIntervals)
	g.usual += (wait - g.usual) / time.Duration(g.learnt)
	g.spread += ((wait - g.usual).Abs() - g.spread) / time.Duration(g.learnt)
}

// Grant returns the group's share.
func (g *Governor) Grant() Grant { return g.grant }

// ForMoves returns the share by which the registry admits the group's moves, given the leader's own room, since every commit needs that.
//
// Any work in the log makes the short entries of a nearly idle group several times as long, which its callers hardly feel. So
// while it keeps up, it has a floor that grows with the time that its calls leave. Its room won't do for that, since the moves' own
// work in the log takes from it. The work outside the log still follows the Grant.
func (g *Governor) ForMoves(now time.Duration, room float64) float64 {
	share := min(g.grant.Share, room)
	switch {
	case g.grant.Overloaded || g.uncalled(now):
		return 1
	case g.backlogged:
		return share
	}
	idle := max(room, 1-callsPerTurns*g.handling)
	return max(share, min(room, idlePart*idle*idle))
}
