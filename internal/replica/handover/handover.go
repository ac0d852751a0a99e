// Package handover decides when a leader gives way. It has one rule (rank.go):
//
//	Each replica has a set of flaws, in one order of gravity. A leader gives way to the follower with the least, if that is less than its own.
//
// One flaw is to keep calls waiting much longer than a follower would, whatever the cause. This file decides that.
// It compares, so a load that slows all replicas alike changes nothing. But a load may also slow whoever leads,
// as when all replicas have the same CPU quota and only a leader uses it up. No measurement tells that from a sick
// machine, short of trying another. So each hand-over makes the next leader far more patient, until it is seen to have helped.
//
// The package has no clock and sends nothing. replica/followers.go gathers its inputs. journal/ranking-leaders.md and
// journal/slow-leaders.md have the designs that were rejected.
package handover

import (
	"time"

	"meridian/internal/platform/limits"
)

// A leader's patience is limits.Replica.SlowFor, doubled once for each step of its backoff.
const (
	// trialSteps are added by a hand-over. With the defaults, leaders that are all slow last 0.2 s, 3 s, 51 s, and then 14 min each.
	trialSteps = 4
	// keptSteps of those stay if the new leader serves well, but its predecessor has recovered too. A load that comes in
	// bursts looks like that.
	keptSteps = 1
	maxSteps  = 12
	// verdictWindows of DelayWindow pass before a hand-over is judged, so that all reports are from after it.
	verdictWindows = 3
	// forgetWindows of good service take off one step.
	forgetWindows = 30
)

// Inputs are what a leader knows at one tick.
type Inputs struct {
	Tenure time.Duration // for how long it has led
	Own    Delay         // lately
	Latest Delay         // at this tick
	Denied time.Duration // for how long its present Denial has lasted
	// Followers are those that could lead at once. Of equals, the first is chosen.
	Followers []Follower
	// Predecessor is the present delay of the replica that gave way to this leader, if one did.
	Predecessor Delay
	// LeastBackoff is from Unrest.
	LeastBackoff int
}

// A Follower is a possible successor.
type Follower struct {
	Index int
	Delay Delay
}

// A Decision is one to give way.
type Decision struct {
	To    Follower
	Cause Cause
}

// A Controller serves one leader for one term.
type Controller struct {
	// Backoff is passed on from a leader that gives way to its successor.
	Backoff int

	wellAt  time.Duration // when no follower would last have done much better
	slowAt  time.Duration // when one last would, or a step was last forgotten
	lagged  bool          // that has lasted for SlowFor
	settled bool          // the hand-over that began the term has been judged
}

// Step takes the inputs of one tick.
func (c *Controller) Step(in Inputs, l *limits.Replica) (d Decision, giveWay bool) {
	var gain time.Duration
	for _, f := range in.Followers {
		if excess, cause := in.Own.Excess(f.Delay); excess > gain {
			gain, d = excess, Decision{f, cause}
		}
	}
	var slowFor time.Duration
	if l.SlowBy.Reached(gain) {
		c.slowAt, slowFor = in.Tenure, in.Tenure-c.wellAt
	} else {
		c.wellAt = max(c.wellAt, in.Tenure-in.Denied) // followers take some ticks to show that they would do better
	}
	c.lagged = c.lagged || l.SlowFor.Reached(slowFor)
	c.relent(in, l)

	// No load makes a leader this much worse than its followers: it has stopped.
	stuck := l.StuckAfter.Reached(gain) && l.SlowFor.Reached(slowFor)
	recovered := !l.SlowBy.Reached(in.Latest[d.Cause] * ratios[d.Cause])
	if recovered || !stuck && !l.SlowFor.Reached(slowFor>>max(c.Backoff, in.LeastBackoff)) {
		return Decision{}, false
	}
	c.Backoff, c.wellAt = min(c.Backoff+trialSteps, maxSteps), in.Tenure // which also spaces the tries, if this one fails
	return d, true
}

// relent lowers the backoff as far as there is evidence that the load isn't to blame.
func (c *Controller) relent(in Inputs, l *limits.Replica) {
	window := l.DelayWindow.Get()
	if !c.settled && in.Tenure >= verdictWindows*window {
		c.settled = true
		if excess, _ := in.Predecessor.Excess(Delay{CPU: in.Own[CPU], Disk: in.Own[Disk], Host: in.Own[Host]}); l.SlowBy.Reached(excess) {
			c.Backoff -= trialSteps
		} else if !c.lagged {
			c.Backoff -= trialSteps - keptSteps
		}
	}
	if in.Tenure-c.slowAt >= forgetWindows*window {
		c.Backoff, c.slowAt = c.Backoff-1, in.Tenure
	}
	c.Backoff = min(max(c.Backoff, 0), maxSteps)
}
