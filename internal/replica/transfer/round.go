package transfer

import (
	"math"
	"time"

	"meridian/internal/storage/store"
)

// A round is what a copy remembers of its present round, or between two of the last.
type round struct {
	beganAt time.Duration
	began   int64     // the copy's bytes then
	bytes   int64     // that it was expected to have
	changed int64     // of those, the changes that the source had kept
	total   store.Sum // of the service at the index of its first page, or empty
	index   uint64
}

// noRoundsYet is pull.leftBefore for a copy that has been interrupted.
var noRoundsYet = [2]int64{math.MaxInt64, math.MaxInt64}

// advance moves past a page that the ingest has taken, and decides whether the mirror may start.
//
// The mirror's backlog is what the service writes while the rest is fetched. So it starts when the rest would take no more than
// MirrorLead at the speed of this round. It also starts when two rounds have failed to halve the rest: a service that
// writes nearly as fast as it is copied is left to its mirror, which can slow it.
func (p *Puller) advance(l *pull, got page) {
	now, r := p.World.Elapsed(), &l.round
	if l.at.Next == nil || r.index == 0 {
		*r = round{beganAt: got.askedAt, began: l.at.Bytes, bytes: got.changedBytes, changed: got.changedBytes, total: got.total, index: got.Index}
		if l.at.Since == 0 {
			r.bytes += l.left()
			l.leftBefore = [2]int64{r.bytes + got.unwrittenBytes, r.bytes + got.unwrittenBytes}
		}
	}
	l.at = l.ingest.Progress()
	fetched := l.at.Bytes - r.began
	left, halving := max(0, got.changedBytes-r.changed)+got.unwrittenBytes, true
	if l.at.Next != nil {
		left += max(0, r.bytes-fetched)
	} else {
		halving, l.leftBefore = left < l.leftBefore[0]/2, [2]int64{l.leftBefore[1], left}
	}
	if lasted := now - r.beganAt; p.Limits.StagedInterval.Reached(lasted) {
		l.writeRate = int64(float64(max(0, got.changedBytes-r.changed)) / lasted.Seconds())
	}
	takes := time.Duration(min(float64(now-r.beganAt)*float64(left)/float64(max(1, fetched)), float64(time.Hour)))
	little := !p.Limits.MirrorLead.Exceeded(takes) && !p.NearBytes.Exceeded(left)
	l.Near = !l.Copy.Staged && (l.Near || l.at.Done || little || !halving)
	if l.Near && l.Until == 0 && l.at.Next == nil { // it keeps up while the mirror waits for other replicas
		l.dueAt = now + max(p.Limits.MirrorLead.Get(), p.Limits.RetryInterval.Get())
	}
}
