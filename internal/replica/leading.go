package replica

import (
	"meridian/internal/protocol/control"
)

// What a leader tells those who plan, and the one thing that they may ask of it.

// describeLeading returns nil for a follower.
func (r *Replica) describeLeading() *control.Leading {
	l, now := r.leader, r.world.Elapsed()
	if l == nil {
		return nil
	}
	quickest, capacity := l.proposer.pacer.Log(now)
	leading := &control.Leading{CommitNanos: int64(quickest), LogCapacity: capacity, MeasuredNanos: int64(now - l.since)}
	for i := range r.cfg.Replicas {
		if !r.node.Live(i) {
			leading.Missing++
		}
	}
	return leading
}

// completeLoad adds what the state machine can't know to a load, if the report has one.
func (a *applier) completeLoad(report *control.Report, leading *control.Leading) *control.Report {
	load := report.Load
	if load == nil {
		return report
	}
	load.Leading = leading
	load.Totals = &control.ApplyTotals{Replica: uint32(a.r.cfg.Self.Index), ElapsedNanos: int64(a.r.world.Elapsed()), BusyNanos: int64(a.busy)}
	if a.host != nil {
		load.Totals.WorkNanos = int64(a.host.Work())
		logged, period := a.host.Measured()
		if load.Totals.LogBytes = logged; leading != nil {
			leading.MeasuredNanos = min(leading.MeasuredNanos, int64(period))
		}
	}
	return report
}

// onHandOver grants a request to pass the lead on, if it is for this term, and the successor could serve at once.
func (r *Replica) onHandOver(q *control.HandOver) {
	l := r.leader
	if l == nil || q.Term != r.node.Term() || q.To >= uint32(r.cfg.Replicas) {
		return
	}
	if l.view().NoWorse(int(q.To), r.limits) {
		r.cfg.Event("lead handed over on request")
		l.handOverTo(int(q.To))
		r.settle()
	}
}
