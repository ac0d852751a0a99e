package replica

import (
	"cmp"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/handover"
)

// succession gathers a leader's inputs for package handover, and knows which replicas are slow.
type succession struct {
	controller  handover.Controller
	predecessor *int // the replica that gave way to this leader, once it has said so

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

// fasterSuccessor returns a follower that would serve much better, if it is time to give way. It is called at every tick.
func (l *leader) fasterSuccessor() (successor int, ok bool) {
	r, s, now := l.r, &l.succession, l.r.world.Elapsed()
	window := r.limits.DelayWindow.Get()
	l.findSlowReplicas()
	l.measureQueue()
	in := handover.Inputs{Tenure: now - l.since, Own: r.delays.mean(), Latest: r.delays.meter.Latest(), Predecessor: l.predecessorsDelay()}
	in.LeastBackoff = r.delays.unrest.Backoff(now, r.limits)
	queued := s.queue.Mean(window)
	for _, c := range []handover.Cause{handover.Apply, handover.Store} {
		in.Own[c], in.Latest[c] = queued[c], s.queue.Latest()[c]
	}

	// A slow network shows in the commits. Its own measure would keep the pings going for ever.
	mostToGain, _ := in.Own.Excess(handover.Delay{handover.Network: in.Own[handover.Network]})
	if r.limits.SlowBy.Reached(mostToGain) || r.limits.SlowBy.Reached(l.proposer.pacer.Waited(now)) {
		s.troubledAt = now
	}
	if r.delays.fresh(s.troubledAt) {
		r.delays.pingPeers(window / pingsPerWindow)
		in.Followers = l.candidates(in.Own)
	}
	d, ok := s.controller.Step(in, r.limits)
	if ok {
		r.cfg.Log.Warn("this leader is slow, and gives way", "calls_wait_for", d.Cause.String(), "here", in.Own[d.Cause].String(),
			"follower", d.To.Index, "there", d.To.Delay[d.Cause].String())
		r.cfg.Event("slow leader gave way")
		r.relievedAt[d.To.Index] = now
		r.delays.gaveWay = gaveWay{slowness{now, d.Cause, in.Own[d.Cause]}, r.node.Term(), s.controller.Backoff}
	}
	return d.To.Index, ok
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

func (l *leader) appliedBy(index int) uint64 {
	return max(l.r.state.verification.peers[index].executed(), l.observations.statuses[index].GetApplied())
}

// candidates returns the followers that could lead at once, and reach a majority. Those that have applied most come first.
func (l *leader) candidates(own handover.Delay) (followers []handover.Follower) {
	r, s := l.r, &l.succession
	for i, p := range r.delays.pongs[:r.cfg.Replicas] {
		if !r.delays.fresh(p.sentAt) || p.delay[handover.Network] == 0 || !l.observations.maySucceed(i, l.observations.keepsUp) {
			continue
		}
		if s.predecessor == nil && l.observations.gaveBack(i) { // and not for being slow, which the backoff covers
			continue
		}
		p.delay[handover.Apply], p.delay[handover.Store] = l.queueAt(i, own[handover.Apply]), l.storeWaitAt(i, own)
		followers = append(followers, handover.Follower{Index: i, Delay: p.delay})
	}
	slices.SortStableFunc(followers, func(a, b handover.Follower) int { return cmp.Compare(l.appliedBy(b.Index), l.appliedBy(a.Index)) })
	return followers
}

// keepsUp reports whether a replica could serve at once if it were to lead, and would not hand back for lack of a copy.
func (f *observations) keepsUp(s *control.ReplicaStatus) bool {
	for _, c := range f.r.state.tasks.Checks {
		if c.Verified && !slices.Contains(s.GetVerified(), uint64(c.Move)) {
			return false
		}
	}
	if slices.ContainsFunc(s.GetLacking(), f.binds) { // it stops at that takeover, or has stopped there
		return false
	}
	return s.GetSound() && !f.r.limits.MaxSuccessorLag.Exceeded(f.r.state.applied-min(f.r.state.applied, s.Applied))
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
