// Package pacing decides when a leader makes its next entry, and how often and how much it sends to other groups (streams.go).
//
// An entry costs every replica packets, wake-ups and a flush, as much as dozens of calls do. So while inputs overlap, entries
// keep a gap, for half of which a call waits. The gap is the largest of:
//
//   - The cost of a commit: its time beyond the network's round trip. That rises when cores or disks are crowded, which fewer
//     entries relieve. Distance is no cost, since any number of entries can be on the wire.
//   - BusyGap, times the square of the share of the time in which the state machine works. A busy group has better uses for
//     its cores than small entries, and one that has room has none.
//   - A little more than the pause between rounds of frames to other groups. What a sooner entry produced would only wait for
//     the round, and a call would wait twice: for its entry, and then for its frame.
//   - The round trip, divided among MaxTravelling entries.
//
// The first two feed on themselves, since a longer entry takes longer to run and to commit. A call waits for about six gaps, so CPU time that
// nobody wants is better spent on more entries. While there is some, those two are cut, to as little as a third, but not below the time of a flush.
//
// An entry that is late lets the next be early. A leader that has been held up makes one as soon as it runs again, and what
// has come meanwhile is then still in its sockets.
//
// A lone caller has nothing to gain from a gap, and a freeze's messages can't afford one. journal/pacing-entries.md and
// journal/the-wait-on-small-machines.md have the figures.
package pacing

import (
	"time"

	"meridian/internal/platform/limits"
)

// A Pacer serves one leader. It has no clock: times are the leader's elapsed time.
type Pacer struct {
	limits *limits.Replica

	roundTrip time.Duration // to the nearest majority
	cost      time.Duration // the median of a commit's time beyond that
	busyShare float64
	pause     time.Duration // between rounds of frames
	cut       float64       // the part of the gap that spare CPU time does without
	flush     time.Duration

	proposedAt time.Duration
	lateBy     time.Duration // that entry
	crowdedAt  time.Duration // when an input last found another ahead of it
	timed      uint64        // the entry whose commit is being timed, or 0
	timedAt    time.Duration
	commits    commits
}

// New returns a Pacer that has measured nothing.
func New(l *limits.Replica) Pacer { return Pacer{limits: l} }

// Observe takes, at each tick, the round trip to the nearest majority, for what share of the tick the state machine worked, and
// the usual pause between rounds of frames.
func (p *Pacer) Observe(roundTrip time.Duration, busyShare float64, pause time.Duration) {
	p.roundTrip, p.pause = roundTrip, pause+pause/usualRounds
	p.busyShare += (min(busyShare, 1) - p.busyShare) / busyTicks
}

// Spare takes, at each tick, the part of the CPUs' time that is idle and may be spent on entries, and the time of a flush.
func (p *Pacer) Spare(idle float64, flush time.Duration) {
	cut := mostCut * min(max((idle-leastIdle)/(ampleIdle-leastIdle), 0), 1)
	p.cut, p.flush = min(cut, p.cut+(cut-p.cut)/busyTicks), flush
}

const (
	// The gap is whole while no more than leastIdle of the time is idle. From ampleIdle on it does without mostCut of itself.
	leastIdle, ampleIdle = 0.2, 0.4
	mostCut              = 2.0 / 3
	// busyTicks is over about how many ticks the busy share is averaged.
	busyTicks = 4
	// medianSteps is by what part of itself the cost moves toward each sample. So a hiccup counts no more than any slow commit.
	medianSteps = 16
	// earliest is the part of a gap or a pause, one in this many, that is left of it after the latest entry or round.
	earliest = 4
	// cheapStep is the fuel of a step whose cost depends much on how many share its entry.
	cheapStep = 12 * time.Microsecond
	// leastStep lets the cost grow from zero.
	leastStep = 20 * time.Microsecond
)

// Crowded notes that an input has found another ahead of it.
func (p *Pacer) Crowded(now time.Duration) { p.crowdedAt = now }

// Due returns when the next entry may be made, given its gap.
func (p *Pacer) Due(gap time.Duration) time.Duration {
	return p.proposedAt + max(gap-p.lateBy, gap/earliest)
}

// Proposed notes a new entry, and its gap.
func (p *Pacer) Proposed(now, gap time.Duration, index uint64) {
	if p.lateBy = now - p.Due(gap); !p.limits.LongGap.Reached(gap) {
		p.lateBy = 0
	}
	if p.proposedAt = now; p.timed == 0 {
		p.timed, p.timedAt = index, now
	}
}

// Committed takes the commit index.
func (p *Pacer) Committed(now time.Duration, index uint64) {
	if p.timed == 0 || index < p.timed {
		return
	}
	p.commits.add(now, now-p.timedAt)
	sample, step := max(now-p.timedAt-p.roundTrip, 0), max(p.cost/medianSteps, leastStep)
	p.cost, p.timed = min(max(sample, p.cost-step), p.cost+step), 0
}

// Span returns how long the handlers of an entry with this gap may take. What they leave is a backlog, whose entries get no gap, and
// so cost more just when CPU time is short. So they also have twice the whole gap of an entry that isn't hurried, or less of that
// the longer their mean step is. Long steps gain little from long entries, and each step of a move that would relieve them waits for several.
func (p *Pacer) Span(gap, step time.Duration) time.Duration {
	return max(p.cost, gap+2*p.gapWithout(0)*cheapStep/max(step, cheapStep))
}

// Waited returns for how long some entry has been waiting for its commit, or 0.
func (p *Pacer) Waited(now time.Duration) time.Duration {
	if p.timed == 0 {
		return 0
	}
	return now - p.timedAt
}

// ProposedAt returns the time of the last entry.
func (p *Pacer) ProposedAt() time.Duration { return p.proposedAt }

// Gap returns the least time from the last entry to the next. Hurried inputs can't afford a gap, or already fill an entry.
func (p *Pacer) Gap(now time.Duration, hurried, committing bool) time.Duration {
	switch {
	case !committing && (hurried || p.limits.CrowdMemory.Exceeded(now-p.crowdedAt)):
		return 0
	case hurried:
		return p.leastGap()
	}
	return p.gapWithout(p.cut)
}

func (p *Pacer) gapWithout(cut float64) time.Duration {
	saving := p.limits.MaxGap.Clamp(max(p.cost, time.Duration(p.busyShare*p.busyShare*float64(p.limits.BusyGap.Use()))))
	return p.limits.MaxGap.Clamp(max(p.leastGap(), p.pause, min(p.cost, p.flush), saving-time.Duration(cut*float64(saving))))
}

func (p *Pacer) leastGap() time.Duration {
	return max(p.limits.MinGap.Use(), p.roundTrip/time.Duration(p.limits.MaxTravelling.Use()))
}

// Overdue returns how many of the entries that wait for the followers' answers can't just be on the wire.
func (p *Pacer) Overdue(waiting uint64) uint64 {
	return waiting - min(waiting, uint64(p.roundTrip/p.leastGap()))
}
