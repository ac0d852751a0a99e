package replica

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/handover"
	"meridian/internal/storage/diskspace"
)

// A leader has one view of its group: a record for each replica, from its status, its answers to pings and its part in
// consensus. Package handover ranks the records, and succession.go acts on that.

// view leaves the delays to compareDelays.
func (l *leader) view() *handover.View {
	r, f, s, now := l.r, &l.observations, &l.succession, l.r.world.Elapsed()
	v := &handover.View{
		Self: int(r.cfg.Self.Index), Records: make([]handover.Record, r.cfg.Replicas), Tenure: now - l.since,
		// The group spreads the leaders over a zone's hosts. The term lets another try, if the last successor did no better.
		First:     int(r.cfg.Self.Group),
		LacksRoom: r.limits.DelayWindow.Reached(now - s.hadRoomAt), // by then no follower still reports a link to a dead replica
	}
	stepped := l.stalledStep()
	if v.Stalled = stepped != nil; v.Stalled {
		v.First += int(r.node.Term() % uint64(r.cfg.Replicas))
	}
	lacked, awaited := f.lackedCopy(), f.copyAwaitingLeader()
	cutOff := s.reacherAt != 0 && now-s.reacherAt <= r.limits.DoubtAfter.Get()
	for i, status := range f.statuses {
		rec, disk := &v.Records[i], status.GetDisk()
		rec.Applied, rec.Roomy, rec.Cramped = l.appliedBy(i), f.mayBeRoomy(i), disk == nil || !usageOf(disk).Allows(diskspace.LogBacklog)
		rec.Lag, rec.Stepped = s.history.Lag(now, rec.Applied), v.Stalled && stepped(i)
		rec.Reaches, rec.ReachesRoomy = r.delays.reachOf(i)
		if r.node.Reaches(i) {
			v.Reaches |= 1 << i
		}
		if i == v.Self {
			rec.Flaws = handover.Unfit.If(!r.fit() || r.leaving || f.short(i)) | handover.CutOff.If(cutOff) |
				handover.LacksCopy.If(lacked != nil) | handover.LateCopy.If(awaited != nil) | handover.OutOfZone.If(!r.cfg.Preferred)
			continue
		}
		// A leader with no state gives way to any that has one.
		hasState := status.GetSound() || r.state.restoring && status.GetApplied() > 0
		present := hasState && r.node.Live(i) && r.node.TakesEntries(i)
		rec.Flaws = handover.Absent.If(!present) | handover.Sluggish.If(f.slow(i)) | handover.CutOff.If(cutOff && i != s.reacher) |
			handover.LacksCopy.If(lacked != nil && !(present && lacked(status))) | handover.Behind.If(!status.GetSound() || f.lacksCopies(status)) |
			handover.LateCopy.If(awaited != nil && !(present && awaited(status))) | handover.HandedBack.If(l.handedBack(i)) |
			handover.OutOfZone.If(!status.GetPreferred())
	}
	return v
}

func (l *leader) appliedBy(index int) uint64 {
	return max(l.r.state.verification.peers[index].executed(), l.observations.statuses[index].GetApplied())
}

// handedBack reports whether we have lately handed over to a follower for relief, and lead again. It may be unable to commit
// anything, and each try then stops the group for seconds. If it gave way for being slow, the backoff covers that.
func (l *leader) handedBack(index int) bool {
	const tenures = 30
	at := l.r.relievedAt[index]
	return at != 0 && at < l.since && l.succession.predecessor == nil && l.r.world.Elapsed()-at < tenures*l.r.limits.LeastTenure.Get()
}

// stalledStep returns a test of whether a follower has taken a step that has long lacked a majority, or nil if there is none.
// A leader that doesn't reach all replicas may commit, and yet be unable to have its entries verified, or a move's copy fetched.
func (l *leader) stalledStep() func(follower int) bool {
	r, f := l.r, &l.observations
	long := func(since time.Duration) bool {
		return r.cfg.Limits.Consensus.CommitTimeout.Reached((r.world.Elapsed() - since) / 2)
	}
	switch {
	case long(l.succession.verifiedAt):
		return func(i int) bool { return l.appliedBy(i) >= r.state.applied }
	case f.stalled.move != 0 && long(f.stalledAt):
		return func(i int) bool {
			return f.statuses[i] != nil && reached(f.stalled.move, f.stalled.stage)(f.statuses[i])
		}
	}
	return nil
}

func roomy(c *control.DiskCredit) bool { return c != nil && usageOf(c).Allows(diskspace.Growth) }

// mayBeRoomy takes a replica that we don't hear to have space.
func (f *observations) mayBeRoomy(index int) bool {
	disk := f.statuses[index].GetDisk()
	return !f.r.node.Live(index) || roomy(disk) && !f.outdated(disk)
}

// hearsTooLittleSpace reports whether services can't grow on the disks that we hear, but might with the rest. A leader logs
// the credit of those that it hears, since it commits only with them.
func (f *observations) hearsTooLittleSpace() bool {
	if !f.creditInDoubt && (f.credit == nil || roomy(f.credit)) {
		return false
	}
	heard, all, majority := 0, 0, grid.Majority(len(f.statuses))
	for i := range f.statuses {
		if !f.mayBeRoomy(i) {
			continue
		}
		if all++; f.r.node.Live(i) {
			heard++
		}
	}
	return heard < majority && all >= majority
}

// lackedCopy returns a test of whether a replica has verified a copy that the leader lacks, or nil if it lacks none.
func (f *observations) lackedCopy() func(*control.ReplicaStatus) bool {
	for _, c := range f.r.state.tasks.Checks {
		if c.Lacking {
			return reached(c.Move, control.Ready_VERIFIED)
		}
	}
	return nil
}

// copyAwaitingLeader is the same for a large copy that waits only for the leader. On small machines that is usual: the leader
// has the least time to spare. As a follower it has more, and can be left behind.
func (f *observations) copyAwaitingLeader() func(*control.ReplicaStatus) bool {
	r, now := f.r, f.r.world.Elapsed()
	for _, c := range r.state.tasks.Copies {
		a, agreed := f.agreed[task{move: c.Move, stage: nextStage(c)}]
		if !agreed || a.logged || c.Staged || c.Paused || !r.cfg.Limits.Move.RoundsAboveBytes.Exceeded(c.Bytes) {
			continue
		}
		has := reached(c.Move, nextStage(c))
		done := f.liveReplicas(has) &^ f.leftBehind
		onlyLeader := !done.has(int(r.cfg.Self.Index)) && done.size() > grid.Majority(len(f.statuses))
		if onlyLeader && r.limits.LeaderGrace.Reached(now-max(a.since, r.leader.since)) {
			return func(s *control.ReplicaStatus) bool {
				return has(s) && len(s.Lacking) == 0 && (s.Preferred || !r.cfg.Preferred)
			}
		}
	}
	return nil
}

// lacksCopies reports whether a replica would hand the lead back for lack of a copy, or stops at a takeover.
func (f *observations) lacksCopies(s *control.ReplicaStatus) bool {
	for _, c := range f.r.state.tasks.Checks {
		if c.Verified && !hasMove(s.GetVerified(), uint64(c.Move)) {
			return true
		}
	}
	return slices.ContainsFunc(s.GetLacking(), f.binds)
}

// prefersToLead reports whether this replica is in the zone that leaders prefer, and leads or is ready to try again.
func (r *Replica) prefersToLead() bool {
	return r.cfg.Preferred && r.preference.Step(r.world.Elapsed(), r.leader != nil, r.node.Trusted() && r.fit(), r.limits.PreferredRest.Use())
}
