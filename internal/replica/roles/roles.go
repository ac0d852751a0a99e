// Package roles decides which replicas of a group run its entries, if the operator has chosen that not all need to.
//
// While such a group is busy, its leader and the next few followers are the *runners*. The others are *keepers*: they hold the log and
// vote as ever, but their machines are closed, and they take one delta after another (catchup/keeping.go). The first keeper takes them
// from the last runner, and each further one from the keeper before it. So only one runner writes checkpoints for them, and the keeper
// that is promoted first has the least to replay.
//
// A keeper is thus a follower that is always catching up, and no promise rests on who has which role. So roles are in no log: a leader
// grants them for a short while, and a follower that hears nothing, or can't keep, runs its entries. Only two rules differ from another group's:
//
//   - The leader calls an entry verified on fewer hashes than a majority's: see grid.Witnesses. Followers take its word, or a majority's.
//   - A keeper can't tell whether it lacks the copy of an arriving service. So it counts toward the stable index only up to an entry
//     after which none was arriving: see [Dealer.Counted].
//
// testing/model has a model of those, and journal/runners-and-keepers.md the figures and the designs that were rejected.
package roles

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// A Role is what a leader tells a follower. The zero Role is to run.
type Role struct {
	Keeps    bool
	Upstream int  // the replica from which it takes its deltas
	First    bool // that is a runner
}

// A Follower is one that counts, and is in touch.
type Follower struct {
	Index int
	Keeps bool          // by its own word
	Lag   time.Duration // of its machine, behind the leader's
}

// Inputs are what a leader knows at one tick.
type Inputs struct {
	Followers []Follower // in the order in which they would campaign, so that a runner is elected
	Applied   uint64

	Busy     bool // running the entries takes enough of the time for deltas to be cheaper
	Moving   bool // a follower that began to keep now would drop its part in a move
	Copying  bool // a service that is arriving needs a majority's copies
	Settling bool // a takeover needs a majority to run it, but no call waits for that
	Stalled  bool // results are waiting for the runners' hashes
	Troubled bool // something else may need every replica
}

// All times are parts of the lag at which any follower would fetch a delta.
const (
	intervalPart = 4
	levelPart    = 8
)

// Interval is the time between the checkpoints that a runner writes for the keepers. It bounds the wait when too few runners are left.
func Interval(l *limits.CatchUp) time.Duration { return l.Lag.Get() / intervalPart }

// A Dealer serves one leader for one term.
type Dealer struct {
	Replicas, Runners int
	Limits            *limits.CatchUp

	// A change of role costs a replay, so each reason for one holds until some time.
	busy, copying, settling, stalled, troubled time.Duration

	levelAt [grid.MaxReplicas]time.Duration // when each last kept up, or wasn't meant to; 0 before the first deal
	calm    uint64                          // the last entry after which no service was arriving
}

// Deal returns the role of each of the inputs' followers.
func (d *Dealer) Deal(now time.Duration, in Inputs) []Role {
	if !in.Copying && !in.Settling {
		d.calm = in.Applied
	}
	wanted, running, level, slow := d.wanted(now, in)-1, 0, true, false
	dealt := make([]Role, len(in.Followers))
	for rank, f := range in.Followers {
		keepsUp := !f.Keeps && f.Lag <= d.Limits.Lag.Get()/levelPart
		if keepsUp || running >= wanted || d.levelAt[f.Index] == 0 {
			d.levelAt[f.Index] = now
		}
		switch {
		case running < wanted && !slow && d.Limits.Lag.Reached(now-d.levelAt[f.Index]):
			slow = true // another runs beside it. More would only take CPU time from a machine that may be short of that
		case running < wanted:
			running, level = running+1, level && keepsUp
		case f.Keeps || level && !in.Moving:
			dealt[rank] = Role{Keeps: true, Upstream: in.Followers[rank-1].Index, First: !dealt[rank-1].Keeps}
		}
	}
	return dealt
}

// wanted returns how many replicas should run, with the leader.
func (d *Dealer) wanted(now time.Duration, in Inputs) int {
	holds := func(until *time.Duration, so bool) bool {
		if so {
			*until = now + d.Limits.Lag.Get()
		}
		return now < *until
	}
	for _, f := range in.Followers { // a new leader can't tell yet how busy it will be
		in.Busy = in.Busy || d.busy == 0 && f.Keeps
	}
	n := d.Runners
	if holds(&d.stalled, in.Stalled) {
		n++
	}
	if holds(&d.settling, in.Settling) {
		n = max(n, grid.Majority(d.Replicas))
	}
	if holds(&d.copying, in.Copying) {
		n = max(n, grid.Majority(d.Replicas)+1)
	}
	if busy := holds(&d.busy, in.Busy); holds(&d.troubled, in.Troubled) || !busy {
		return d.Replicas
	}
	return n
}

// Counted returns the index up to which a keeper counts toward the stable one, given that of its state.
func (d *Dealer) Counted(durable uint64) uint64 { return min(durable, d.calm) }
