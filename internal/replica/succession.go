package replica

import (
	"cmp"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/handover"
)

// succession is what a leader remembers for its view of the group (followers.go).
type succession struct {
	controller  handover.Controller
	predecessor *int // the replica that gave way to this leader, once it has said so

	handedOverAt time.Duration
	history      handover.History

	verified   uint64
	verifiedAt time.Duration // when that last rose, or was all that is applied
	hadRoomAt  time.Duration // when hearsTooLittleSpace was last false
	reacher    int           // the follower that reaches a group that we don't: see reach.go
	reacherAt  time.Duration
	unreached  grid.GroupID

	tickedAt   time.Duration
	troubledAt time.Duration                   // when calls last waited long enough for a comparison to be worth its pings
	idleAt     [grid.MaxReplicas]time.Duration // when each replica was last seen with nothing to apply
	queue      handover.Meter                  // the time for which calls wait to be applied, or for the store
	slow       [grid.MaxReplicas]slowness

	storeKeptUpAt time.Duration
}

// slowness is a replica's, beside a majority of its group.
type slowness struct {
	since time.Duration // 0 if it isn't slow
	cause handover.Cause
	delay time.Duration
}

// gaveWay is a replica's record of when it last gave up the lead for being slow.
type gaveWay struct {
	slowness
	term    uint64
	backoff int
}

// backoffFor returns what the leader of a term is to start with.
func (g *gaveWay) backoffFor(term uint64) uint32 {
	if term != g.term+1 {
		return 0
	}
	return uint32(g.backoff)
}

// reviewLead is called at every tick, and gives way to a follower that would lead better.
func (l *leader) reviewLead() {
	r, s, now := l.r, &l.succession, l.r.world.Elapsed()
	s.history.Note(now, r.state.applied, 2*r.limits.MaxSuccessorLag.Get())
	if verified := r.state.verification.verified.index; verified != s.verified || verified >= r.state.applied {
		s.verified, s.verifiedAt = verified, now
	}
	if !l.observations.hearsTooLittleSpace() {
		s.hadRoomAt = now
	}
	l.findSlowReplicas()
	l.measureQueue()
	predecessor := l.predecessorsDelay()
	v := l.view()
	v.Predecessor, v.LeastBackoff = predecessor, r.delays.unrest.Backoff(now, r.limits)
	l.compareDelays(v)
	if v.Stalled || s.hadRoomAt != now || r.delays.fresh(s.troubledAt) { // a healthy group sends no pings
		r.delays.pingPeers(r.limits.DelayWindow.Get() / pingsPerWindow)
	}
	if choice, ok := s.controller.Choose(v, r.limits); ok {
		l.giveWay(v, choice)
	}
}

func (l *leader) giveWayNow() {
	v := l.view()
	if choice, ok := v.Best(l.r.limits); ok {
		l.giveWay(v, choice)
	}
}

func (l *leader) giveWay(v *handover.View, c handover.Choice) {
	r, s, now := l.r, &l.succession, l.r.world.Elapsed()
	if !l.handOverTo(c.To) {
		return
	}
	r.cfg.Event("gave way: the leader " + c.For.String())
	message, details := "this leader "+c.For.String()+", and gives way", []any{"follower", c.To}
	switch c.For {
	case handover.Slow:
		here, there := v.Records[v.Self].Delay[c.Cause], v.Records[c.To].Delay[c.Cause]
		r.cfg.Log.Warn(message, append(details, "calls_wait_for", c.Cause.String(), "here", here.String(), "there", there.String())...)
		r.delays.gaveWay, r.relievedAt[c.To] = gaveWay{slowness{now, c.Cause, here}, r.node.Term(), s.controller.Backoff}, now
	case handover.NoSpace:
		r.cfg.Log.Warn(message, details...)
		r.relievedAt[c.To] = now
	case handover.CutOff:
		r.cfg.Log.Warn(message, append(details, "group", s.unreached.String())...)
		l.streamSender.endDoubt(l.streamSender.link(s.unreached))
		s.reacherAt = 0
	default:
		r.cfg.Log.Info(message, details...)
	}
}

// handOverTo reports false if the last attempt may still succeed.
func (l *leader) handOverTo(successor int) bool {
	s, now := &l.succession, l.r.world.Elapsed()
	if s.handedOverAt != 0 && !l.r.limits.HandOverInterval.Reached(now-s.handedOverAt) {
		return false
	}
	l.r.cfg.Event("leadership handed over")
	s.handedOverAt = now
	l.r.node.HandOver(successor)
	return true
}

// compareDelays adds to a view how long calls wait for the leader, and would for each follower.
func (l *leader) compareDelays(v *handover.View) {
	r, s, now := l.r, &l.succession, l.r.world.Elapsed()
	own, queued := r.delays.mean(), s.queue.Mean(r.limits.DelayWindow.Get())
	v.Latest = r.delays.meter.Latest()
	for _, c := range []handover.Cause{handover.Apply, handover.Store} {
		own[c], v.Latest[c] = queued[c], s.queue.Latest()[c]
	}
	denial := &r.delays.denial
	own[handover.CPU], v.Denied = max(own[handover.CPU], denial.Delay()), denial.Lasted
	v.Records[v.Self].Delay = own

	// A slow network shows in the commits. Its own measure would keep the pings going for ever.
	mostToGain, _ := own.Excess(handover.Delay{handover.Network: own[handover.Network]})
	if denial.Lasted > 0 || r.limits.SlowBy.Reached(mostToGain) || r.limits.SlowBy.Reached(l.proposer.pacer.Waited(now)) {
		s.troubledAt = now
	}
	overloaded := denial.Delay() == 0 && r.delays.busyTime() > r.limits.DelayWindow.Get()/2
	for i, p := range r.delays.pongs[:r.cfg.Replicas] {
		reachesMajority := r.delays.fresh(p.sentAt) && p.delay[handover.Network] != 0
		if !reachesMajority || !r.delays.fresh(s.troubledAt) {
			continue
		}
		p.delay[handover.Apply], p.delay[handover.Store] = l.queueAt(i, own[handover.Apply]), l.storeWaitAt(i, own)
		p.delay[handover.Host] = cmp.Or(p.delay[handover.Host], own[handover.Host]) // one that can't tell yet is no better
		if overloaded {                                                             // its late ticks may be the load's doing, and a follower's are on time only until it leads
			p.delay[handover.CPU] = max(p.delay[handover.CPU], l.queueAt(i, own[handover.CPU]))
		}
		for c, wait := range r.delays.burdenOfLeading() {
			p.delay[c] += wait
		}
		v.Records[i].Measured, v.Records[i].Delay = true, p.delay
	}
}

// predecessorsDelay also takes over that replica's backoff, when it first hears of it.
func (l *leader) predecessorsDelay() handover.Delay {
	s, statuses := &l.succession, l.observations.statuses
	if s.predecessor == nil {
		i := slices.IndexFunc(statuses, func(s *control.ReplicaStatus) bool { return s.GetBackoff() > 0 })
		if i < 0 {
			return handover.Delay{}
		}
		s.predecessor, s.controller.Backoff = &i, int(statuses[i].Backoff)
	}
	return delayOf(statuses[*s.predecessor].Delay)
}

// measureQueue takes calls to have waited for as long as the leader has been busy.
func (l *leader) measureQueue() {
	r, s, now := l.r, &l.succession, l.r.world.Elapsed()
	window, self := r.limits.DelayWindow.Get(), r.cfg.Self.Index
	applying, overtaken := r.state.applied < r.node.Commit(), false
	for i := range r.cfg.Replicas {
		if i != int(self) && l.appliedBy(i) >= r.node.Commit() {
			s.idleAt[i], overtaken = now, applying
		}
	}
	if !applying && !l.proposer.backlogged {
		s.idleAt[self] = now
	}
	// A queue that moves counts for one window at most, and one that doesn't for all of its wait.
	own := min(now-s.idleAt[self], window)
	if r.state.committed > r.state.applied {
		own = max(own, now-r.state.appliedAt)
	}
	if r.state.applied < l.first && !overtaken { // while all replay their logs, none could serve
		own = 0
	}
	s.queue.Add(handover.Delay{handover.Apply: own, handover.Store: l.measureStoreWait()}, now-cmp.Or(s.tickedAt, l.since), window)
	s.tickedAt = now
}

// queueAt returns the queue that a follower would have in place of the leader's. One that runs the same entries k times as fast
// is taken to have a k-th of it. That it finishes each of them first says nothing: whoever leads has more to do.
func (l *leader) queueAt(follower int, own time.Duration) time.Duration {
	r, idleAt := l.r, l.succession.idleAt[follower]
	switch {
	case idleAt == 0 || r.world.Elapsed()-idleAt >= r.limits.DelayWindow.Get():
		return own
	case r.state.applied < l.first: // it has finished the replay
		return 0
	}
	return time.Duration(float64(own) * min(1, float64(max(1, r.delays.pongs[follower].busy))/float64(max(1, r.delays.busyTime()))))
}

// findSlowReplicas compares each replica's CPU and disk with a majority's. It asks for twice the difference that moves the
// lead, since nothing but a second's reports stands behind it.
func (l *leader) findSlowReplicas() {
	f := &l.observations
	var usual handover.Delay
	known := false
	for _, c := range []handover.Cause{handover.CPU, handover.Disk} {
		usual[c], known = ofMajority(f, func(_ int, s *control.ReplicaStatus) time.Duration { return -delayOf(s.Delay)[c] })
		usual[c] = -usual[c]
	}
	for i, status := range f.statuses {
		own, slow := delayOf(status.GetDelay()), &l.succession.slow[i]
		own[handover.Host] = 0 // a crowded host makes a poor leader, but seldom a follower that can't keep up
		if excess, cause := own.Excess(usual); known && l.r.limits.SlowBy.Reached(excess/2) {
			*slow = slowness{cmp.Or(slow.since, l.r.world.Elapsed()), cause, own[cause]}
		} else {
			*slow = slowness{}
		}
	}
}

// slow reports whether a replica is far slower than a majority, or its disk far fuller. Such a one isn't waited for, nor
// asked to lead.
func (f *observations) slow(index int) bool {
	return f.short(index) || f.r.leader.succession.slow[index].since != 0
}

func (s slowness) describe(replica int, now time.Duration) *control.SlowReplica {
	if s.since == 0 {
		return nil
	}
	return &control.SlowReplica{Replica: uint32(replica), WaitsFor: s.cause.String(), DelayNanos: int64(s.delay), AgeNanos: int64(now - s.since)}
}

// describeSlowness completes a replica's health.
func (r *Replica) describeSlowness(h *control.Health) {
	now := r.world.Elapsed()
	if r.node.Term() > r.delays.gaveWay.term {
		h.GaveWay = r.delays.gaveWay.describe(int(r.cfg.Self.Index), now)
	}
	for i := 0; r.leader != nil && i < r.cfg.Replicas; i++ {
		if slow := r.leader.succession.slow[i].describe(i, now); slow != nil && r.node.Live(i) {
			h.Slow = append(h.Slow, slow)
		}
	}
}
