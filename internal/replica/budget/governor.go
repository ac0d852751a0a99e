package budget

import (
	"slices"
	"time"

	"meridian/internal/platform/limits"
)

// A Governor sets a group's share, and the pace of its moves' work in the log. It belongs to a leader, and has no clock.
//
// The two delay calls in different ways, so each has a signal of its own, and neither gives way for the other's harm:
//
//   - Work outside the log has the CPUs only while they are idle, but can fill a disk or a link. Then most entries wait longer for
//     their majority after the leader has run them, and the share falls. A few long waits, or slow handlers, are not that.
//   - Work in the log lengthens the entries themselves. Its pace follows the time that calls leave: see ForMoves.
//
// What is usual is learnt only while the work can't be the cause: when there is none, or it is at its floor. So a long copy doesn't
// get used to its own delays. If the waits stay long at the floor, giving way has helped nobody, and the work starts afresh.
type Governor struct {
	limits *limits.Budget
	grant  Grant
	wary   bool    // giving way has helped since the work began
	calm   float64 // rises while whole entries take no longer than usual, and otherwise falls
	steady float64 // likewise, while the group has no backlog

	// Of the present interval:
	beganAt time.Duration
	waited  time.Duration   // by all its entries
	beyond  []time.Duration // by each, beyond the leader's own run
	cleared bool            // one of them has left no call waiting

	turns, turnsBefore time.Duration // see Entry; and when the interval began
	handling           float64       // the share of the time that those have lately taken

	steps    int64
	calledAt time.Duration // when those last changed
	keptUpAt time.Duration // when it last had no backlog, or moves were running

	unmoved time.Duration // the mean wait while no move runs
	usual   habits
	trial   habits // of the intervals at the floor
	floored int    // intervals
	quick   int    // intervals in a row whose wait was under half of the usual
}

// waits are those of an interval's entries.
type waits struct {
	mean   time.Duration
	beyond time.Duration // the median
}

// habits are what the waits of some intervals have been.
type habits struct {
	waits
	spread    waits
	intervals int // up to usualIntervals
}

func (h *habits) learn(w waits) {
	h.intervals = min(h.intervals+1, usualIntervals)
	learn := func(usual, spread *time.Duration, wait time.Duration) {
		*usual += (wait - *usual) / time.Duration(h.intervals)
		*spread += ((wait - *usual).Abs() - *spread) / time.Duration(h.intervals)
	}
	learn(&h.mean, &h.spread.mean, w.mean)
	learn(&h.beyond, &h.spread.beyond, w.beyond)
}

const (
	// step is the part of itself by which a share falls in an interval, and at first rises. After a fall it rises half as fast.
	step = 0.25
	// firstPart is the part of its room with which work starts. A first burst builds a backlog that outlasts it by seconds.
	firstPart = 1.0 / 3
	// idlePart is the least pace of a group that is all idle.
	idlePart = 0.5
	// callsPerTurns is about how many times as long as their turns calls take of the entries.
	callsPerTurns = 2
	// quickEntry is the usual wait beyond which the pace rises in proportion.
	quickEntry = 6 * time.Millisecond
	// usualIntervals is over about how many the usual wait is averaged.
	usualIntervals = 16
	// leastIntervals are learnt whatever else runs, since a new leader has nothing to go by.
	leastIntervals = 8
	// A share that has fallen to the floor stays there for trialIntervals. In the first drainIntervals, earlier work is still under way.
	trialIntervals, drainIntervals = 6, 2
	// A wait is a delay if it exceeds the usual by one part in delayShare of a usual entry's, and by so many times their spread.
	delayShare   = 2
	delaySpreads = 2
	// overloadedIntervals is after how many a backlog is more than a hiccup.
	overloadedIntervals = 3
)

// NewGovernor returns one that grants the floor.
func NewGovernor(l *limits.Budget, now time.Duration) Governor {
	return Governor{limits: l, grant: Grant{Share: Floor}, calm: firstPart, steady: 1, beganAt: now, keptUpAt: now, calledAt: now}
}

// An Entry is what a Governor is told of one.
type Entry struct {
	Wait       time.Duration // of its mean input, until a majority had its results
	Own        time.Duration // the part of that until the leader had run it
	Steps      int64         // that the group's services have taken so far
	Turns      time.Duration // that those have taken
	Backlogged bool          // it left calls waiting
}

// Add takes an entry whose results can leave now.
func (g *Governor) Add(now time.Duration, e Entry) {
	g.waited, g.beyond, g.cleared = g.waited+e.Wait, append(g.beyond, max(e.Wait-e.Own, 0)), g.cleared || !e.Backlogged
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
	switch entries := len(g.beyond); {
	case g.uncalled(now):
		g.grant, g.keptUpAt = unlimited, now
	case entries > 0:
		slices.Sort(g.beyond)
		g.judge(now, in, waits{g.waited / time.Duration(entries), g.beyond[entries/2]})
	}
	g.beganAt, g.waited, g.beyond, g.cleared = now, 0, g.beyond[:0], false
}

// uncalled reports whether nobody is there to be delayed.
func (g *Governor) uncalled(now time.Duration) bool {
	return now-g.calledAt > staleIntervals*g.limits.Interval.Get()
}

func (g *Governor) judge(now time.Duration, in Inputs, w waits) {
	working, known := in.Working || in.Moving, g.usual.intervals > 0
	congested := known && g.noticed(w.beyond-g.usual.beyond, g.usual.spread.beyond)
	delayed := !g.cleared || known && g.noticed(w.mean-g.usual.mean, g.usual.spread.mean)
	if g.quick++; w.mean >= g.usual.mean/2 {
		g.quick = 0
	} else if g.quick >= leastIntervals { // a spell of long waits, such as an import, must not hide the next delay
		g.usual.intervals, g.quick = 0, 0
	}
	if !working || g.usual.intervals < leastIntervals {
		g.usual.learn(w)
	}
	if !in.Moving {
		g.unmoved += (w.mean - g.unmoved) / usualIntervals
	}
	if g.cleared || in.Moving {
		g.keptUpAt = now
	}
	backlogLasts := g.limits.Interval.Reached((now - g.keptUpAt) / overloadedIntervals)
	g.grant.Overloaded = backlogLasts || g.grant.Overloaded && delayed

	if g.calm, g.steady = follow(g.calm, delayed), follow(g.steady, !g.cleared); !in.Moving {
		g.calm = firstPart
	}
	share := g.grant.Share
	if share > Floor || !working {
		g.trial, g.floored = habits{}, 0
	}
	switch {
	case !working:
		share, g.wary = in.Room*firstPart, false
	case !g.cleared:
		share *= 1 - step
	case share <= Floor && g.wary:
		share = g.try(w, in.Room)
	case congested:
		share, g.wary = share*(1-step), true
	case g.wary:
		share *= 1 + step/2
	default:
		share *= 1 + step
	}
	g.grant.Share = max(min(share, in.Room), Floor)
}

func follow(part float64, falls bool) float64 {
	if falls {
		return max(part*(1-step), Floor)
	}
	return min(part*(1+step), 1)
}

// try takes an interval at the floor, and returns the next share.
func (g *Governor) try(w waits, room float64) float64 {
	if g.floored++; g.floored > drainIntervals {
		g.trial.learn(w)
	}
	if g.floored < trialIntervals {
		return Floor
	}
	trial := g.trial
	if g.trial, g.floored = (habits{}), 0; !g.noticed(2*(trial.beyond-g.usual.beyond), g.usual.spread.beyond) {
		return Floor * (1 + step/2)
	}
	trial.intervals = leastIntervals
	g.usual, g.wary = trial, false
	return room * firstPart
}

func (g *Governor) noticed(delay, spread time.Duration) bool {
	return delay > max(g.usual.mean/delayShare, delaySpreads*spread) && g.limits.UnnoticedWait.Exceeded(delay)
}

// Grant returns the group's share.
func (g *Governor) Grant() Grant { return g.grant }

// ForMoves returns the pace by which the registry admits the group's moves, given the leader's own room, since every commit needs that.
//
// What more work adds to a queue's wait is inverse to the square of its idle time, and a busy group's entries are also fewer and so
// take more each. So the pace is the cube of the time that calls leave. The room won't do for that, since the moves' own work takes
// from it. Any such work makes the short entries of a nearly idle group several times as long, which its callers hardly feel, so only
// a backlog cuts the pace by more than half. Where entries were slow before the moves, each lasts longer and shows less, so more may run.
func (g *Governor) ForMoves(now time.Duration, room float64) float64 {
	if g.grant.Overloaded || g.uncalled(now) {
		return 1
	}
	idle, slowness := max(room, 1-callsPerTurns*g.handling), max(float64(g.unmoved)/float64(quickEntry), 1)
	return max(g.steady*min(room, idle*idle*idle*max(idle*g.calm, idlePart*slowness)), Floor)
}
