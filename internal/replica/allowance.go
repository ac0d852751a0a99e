package replica

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/host"
)

// An allowance is how much work, in fuel's worth, the handlers of one entry may do. Too little keeps calls in their mailboxes
// while cores are free. Too much makes new calls and a move's messages wait behind a backlog.
//
// So handlers get a span of the machine lane's time, and the allowance is what they have lately done in so long, on all the
// cores that they could use. The span grows with whatever else an entry costs, and never with its own effect: an earlier rule
// watched how busy the lane was, and so starved the handlers just when moves kept it busy. See journal/entry-budget.md.
type allowance struct {
	last    laneTimes
	recent  laneTimes // sums that fade with each entry
	entries float64   // in those
	steps   float64

	lookedAt time.Duration
	looked   laneTimes
}

// laneTimes is what the machine lane has spent on entries so far.
type laneTimes struct {
	busy  time.Duration
	turns host.Turns // a part of that
}

const (
	// allowanceMemory is over about how many entries the times are averaged.
	allowanceMemory = 8
	// turnsPerRest is how many times as long as the rest of an entry its handlers may always take.
	turnsPerRest = 2
	shortStep    = 50 * time.Microsecond
)

// observe takes the times after an entry.
func (b *allowance) observe(now laneTimes) {
	add := func(sum *time.Duration, now, before time.Duration) { *sum += max(now-before, 0) - *sum/allowanceMemory }
	if b.last.busy > 0 {
		add(&b.recent.busy, now.busy, b.last.busy)
		add(&b.recent.turns.Took, now.turns.Took, b.last.turns.Took)
		add(&b.recent.turns.Work, now.turns.Work, b.last.turns.Work)
		b.steps += float64(max(now.turns.Steps-b.last.turns.Steps, 0)) - b.steps/allowanceMemory
		b.entries += 1 - b.entries/allowanceMemory
	}
	b.last = now
}

// meanStep returns the fuel of a recent step.
func (b *allowance) meanStep() time.Duration {
	return time.Duration(float64(b.recent.turns.Work) / max(b.steps, 1))
}

// work returns the allowance of an entry, if entries can't follow each other sooner than this.
func (b *allowance) work(interval time.Duration, l *limits.Set) time.Duration {
	rest := float64(b.recent.busy-b.recent.turns.Took) / max(b.entries, 1)
	span := max(float64(l.Host.DefaultWork.Get()), float64(interval), turnsPerRest*rest)
	// A few short turns say little of the speed, so they are joined by one at which fuel and time agree.
	prior := max(l.Host.DefaultWork.Get(), 1)
	speed := float64(b.recent.turns.Work+prior) / float64(b.recent.turns.Took+prior)
	return l.Replica.MaxWork.Clamp(time.Duration(span * speed))
}

// busyShare returns for what share of the time since it was last called the machine lane has done work that longer entries make cheaper.
// They save a few microseconds of each step, so a long step counts only as shortStep.
func (b *allowance) busyShare(now time.Duration) float64 {
	share := float64(b.last.busy-b.looked.busy) / float64(now-b.lookedAt+1)
	if work, short := b.last.turns.Work-b.looked.turns.Work, shortStep*time.Duration(b.last.turns.Steps-b.looked.turns.Steps); work > short && short > 0 {
		share *= float64(short) / float64(work)
	}
	b.lookedAt, b.looked = now, b.last
	return share
}
