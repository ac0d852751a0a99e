package transfer

import (
	"math"
	"time"
)

// A staged copy takes a round in each StagedInterval, for as long as it stays staged. A round whose pages are all of one checkpoint
// makes it exactly that checkpoint's state, so its sum must then be the checkpoint's total. That shows a wrong copy
// while there is time to fetch another. When the move is finished, the copy is compared with the digest in the log like any other.
type staged struct {
	matchedAt time.Duration // when it last added up
	failures  int           // times that it has been begun again since
	scrubAt   time.Duration // when its blocks are next read
}

const (
	// A replica gives up a staged copy that it has had to begin again so many times in a row.
	stagedTries = 3
	// It tries again after so many StagedIntervals. The pause between two readings of a copy is as many times one reading, if that is longer.
	stagedRest = 60
)

// refreshing reports whether a copy is staged and has been made, so that its rounds only keep it up to date.
func (l *pull) refreshing() bool { return l.Copy.Staged && l.Fresh }

// shareRate counts a page toward Puller.refreshLead, so that neither refreshes nor the other staged copies can take all of a rate.
// An empty page counts too, since it was charged for while it was in flight.
func (p *Puller) shareRate(l *pull, bytes int) {
	if !l.Copy.Staged || l.BytesPerSecond != 0 {
		return
	}
	full := p.fullPageBytes(l)
	if bytes = max(bytes, full/16+1); !l.refreshing() {
		bytes = -bytes
	}
	p.refreshLead = min(max(p.refreshLead+bytes, -full), full)
}

// endStagedRound compares a staged copy with its source, if it can.
func (p *Puller) endStagedRound(l *pull) {
	now := p.World.Elapsed()
	switch r := &l.round; {
	case !l.at.Exact() || r.index != l.at.Since || r.total.Keys == 0:
		l.dueAt = now + p.Limits.RetryInterval.Get()
	case l.at.Sum != r.total:
		p.Event("wrong digest")
		l.lost = true
		p.suspect(l.Source)
		p.turn(l)
	default:
		p.Event("staged copy refreshed")
		intervals := time.Duration(1 + (len(p.pulls)-1)/p.Limits.StagedRounds.Use())
		l.Fresh, l.Invalid, l.matchedAt, l.failures, l.dueAt = true, false, now, 0, now+intervals*p.Limits.StagedInterval.Use()
		p.scrub(l)
	}
}

// scrub has a staged copy's blocks read now and then, so that damage is found before the copy is needed.
func (p *Puller) scrub(l *pull) {
	began, interval := p.World.Elapsed(), p.Limits.StagedInterval.Get()
	if l.scrubAt == 0 {
		l.scrubAt = began + stagedRest*interval
	} else if l.scrubAt <= began {
		l.scrubAt = math.MaxInt64
		p.Verifier.Scrub(l.Space, l.at.Sum.Bytes, func() {
			p.Lane.Do(func() { l.scrubAt = began + stagedRest*max(interval, p.World.Elapsed()-began) })
		})
	}
}

// mayStage erases a staged copy for which this replica's disk has no room, or that keeps failing, and then reports false.
func (p *Puller) mayStage(l *pull) bool {
	if l.failures < stagedTries && p.Store.SpareBytes() >= l.left() {
		return true
	}
	if p.startOver(l) {
		p.Event("replica gave up a staged copy")
		l.Invalid, l.failures, l.dueAt = true, 0, p.World.Elapsed()+stagedRest*p.Limits.StagedInterval.Get()
		p.report()
	}
	return false
}

// finishStaged is for a staged copy whose move has been ordered. If it is fresh, the mirror may start at once.
func (p *Puller) finishStaged(l *pull) {
	l.Near = l.Fresh && p.World.Elapsed()-l.matchedAt < stagedTries*p.Limits.StagedInterval.Get()
	l.Fresh, l.Invalid = false, false
}
