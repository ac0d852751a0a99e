package replica

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/catchup"
	"meridian/internal/replica/roles"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

// A keeper is a follower's part in package roles. It belongs to the control lane. To the rest of the replica, one that keeps is restoring its state.
type keeper struct {
	r     *Replica
	lease roles.Lease
	stage keeperStage
	open  func()        // has the machine opened again
	facts catchup.Facts // of the state on disk. Until a delta has come, only Saved is set
	cutAt time.Duration // when it last asked for a checkpoint, as the runner that the keepers follow
}

type keeperStage uint8

const (
	runs keeperStage = iota
	closes
	keeps
	opens
)

func (c *Config) hasKeepers() bool { return c.Runners != 0 && c.Runners < c.Replicas }

// closed reports whether the replica has no machine, and only for its role.
func (k *keeper) closed() bool { return k.stage != runs }

// reached returns the index of the replica's state, whether that is in its machine or only on its disk.
func (r *Replica) reached() uint64 {
	if r.keeper.closed() {
		return r.keeper.facts.Saved
	}
	return r.state.applied
}

func (k *keeper) onRole(from int, role *control.Role) {
	r := k.r
	if upstream := int(role.Upstream); r.cfg.hasKeepers() && r.known.Known && from == int(r.known.Index) && upstream < r.cfg.Replicas {
		k.lease.Grant(r.world.Elapsed(), roles.Role{Keeps: role.Keeps, Upstream: upstream, First: role.First})
		k.review()
	}
}

// onLost has the first keeper take a runner's place at once. That may have been the leader, and then nobody would ask it before an election.
func (k *keeper) onLost(peer int) {
	r := k.r
	rank := func(i int) int { return (i - int(r.known.Index) + r.cfg.Replicas) % r.cfg.Replicas }
	if k.stage == keeps && k.lease.Role.First && r.known.Known && rank(peer) < rank(int(r.cfg.Self.Index)) {
		k.lease.Rest(r.world.Elapsed(), roles.Term(k.lease.Limits))
		k.review()
	}
}

// able is false of a follower that has more to do than deltas bring, or no room for them.
func (k *keeper) able() bool {
	r, usage := k.r, k.r.space.Usage()
	return r.leader == nil && r.node.Trusted() && !r.leaving && r.cfg.HistoryBytes > 0 && r.cfg.Upgrade.View().Order == nil &&
		!usage.Low() && usage.Allows(diskspace.Growth)
}

func (k *keeper) review() {
	r, now := k.r, k.r.world.Elapsed()
	switch wanted := k.lease.Keeps(now, k.stage == keeps) && k.able(); {
	case wanted && k.stage == runs && r.fit() && r.deltas.mayTakePart() && !r.deltas.taking && !r.store.Pinned() && !r.stopped.Load():
		k.close()
	case !wanted && k.stage == keeps:
		r.cfg.Log.Info("running entries again", "index", k.facts.Saved, "commit", r.node.Commit())
		r.cfg.Event("keeper promoted")
		r.applier.catchUp.promoted.Store(true)
		open := k.open
		k.stage, k.open = opens, nil
		r.pull.Do(func() { r.deltas.receiver.StopKeeping(open) })
	}
}

func (k *keeper) close() {
	r := k.r
	r.cfg.Log.Info("keeping the log and a peer's changes, in place of running entries", "index", r.state.applied)
	r.cfg.Event("keeper begun")
	k.stage, k.facts = closes, catchup.Facts{Saved: max(r.state.checkpoint, machine.FirstIndex)}
	r.recovery.reopenState("state opened after keeping", func(done func()) {
		if err := r.store.Rewind(); err != nil {
			r.fail(err)
			return
		}
		r.control.Do(func() {
			k.stage, k.open = keeps, done
			k.lease.Served(r.world.Elapsed())
		})
	})
}

func (k *keeper) tick() {
	r := k.r
	if !r.cfg.hasKeepers() {
		return
	}
	k.review()
	if r.server.Keeping.Store(k.closed()); k.stage != keeps {
		return
	}
	how := catchup.Keeping{
		Upstream: k.lease.Role.Upstream,
		Served:   func() { r.control.Do(func() { k.lease.Served(r.world.Elapsed()) }) },
		Landed:   func(facts catchup.Facts) { r.control.Do(func() { k.onLanded(facts) }) },
		Failed: func(result catchup.Result) {
			r.deltas.report(result, 0)
			r.control.Do(func() { k.onFailed(result) })
		},
	}
	if !k.lease.Role.First { // every other one, since much of a delta's cost is the same for any size
		how.Gap = roles.Interval(k.lease.Limits) * 3 / 2
	}
	if !r.deltas.seeking.Swap(true) {
		r.pull.Do(func() {
			r.deltas.seeking.Store(false)
			r.deltas.receiver.Keep(how)
		})
	}
}

func (k *keeper) onLanded(facts catchup.Facts) {
	r := k.r
	r.cfg.Event("keeper's delta installed")
	k.facts, r.state.checkpoint = facts, facts.Index
	k.lease.Served(r.world.Elapsed())
	r.sendOwnStatus()
}

func (k *keeper) onFailed(result catchup.Result) {
	if !result.Passing() {
		k.lease.Rest(k.r.world.Elapsed(), k.lease.Limits.Patience.Get())
	}
}

// serve answers the ask of the next keeper, if this replica is one too, and says whether it was.
// A runner has a checkpoint written from time to time, for as long as it is asked.
func (k *keeper) serve(from grid.NodeID, m catchup.Message, ask catchup.Ask) bool {
	r, sender, facts := k.r, k.r.deltas.sender, k.facts
	if now := r.world.Elapsed(); r.fit() && now-k.cutAt >= roles.Interval(k.lease.Limits)-r.tickInterval()/2 {
		k.cutAt = now
		r.applier.needCheckpoint(r.state.applied)
	}
	if k.stage != keeps || facts.Index < ask.AtLeast {
		return false
	}
	sender.Lane.Do(func() { sender.Asked(from, m, facts) })
	return true
}

// dealRoles is a leader's part, at each tick. One that has no state just now renews no role.
func (l *leader) dealRoles() {
	r, f, now := l.r, &l.observations, l.r.world.Elapsed()
	if !r.cfg.hasKeepers() || r.state.restoring {
		return
	}
	tasks, stalled := &r.state.tasks, time.Duration(r.state.verification.stalledTicks)*r.tickInterval()
	_, differing := r.state.inquiry.differing()
	in := roles.Inputs{
		Applied: r.state.applied, Moving: tasks.Moving || len(tasks.Reached) > 0,
		Copying: len(tasks.Copies)+len(tasks.Checks) > 0, Settling: len(tasks.Reached) > 0,
		Busy:    r.log.Last() > r.lastAtTick && r.delays.busyTime().Seconds() >= r.cfg.KeepersAbove*r.limits.DelayWindow.Get().Seconds(),
		Stalled: stalled >= r.cfg.Limits.CatchUp.Silence.Get(),
		Troubled: r.limits.HashTimeout.Reached(2*stalled) || len(differing) > 0 || len(tasks.Compile) > 0 || l.proposer.halted ||
			f.holdsUpAMove(now) || f.credit != nil && !roomy(f.credit),
	}
	for step := 1; step < r.cfg.Replicas; step++ {
		i := (int(r.cfg.Self.Index) + step) % r.cfg.Replicas
		if s := f.statuses[i]; s == nil && r.node.Live(i) && !r.cfg.Limits.CatchUp.Silence.Reached(now-l.since) {
			return // the roles that an earlier leader has dealt stand, until we know them
		} else if r.node.Live(i) {
			in.Followers = append(in.Followers, roles.Follower{Index: i, Keeps: s.GetKeeps(), Lag: l.succession.history.Lag(now, l.appliedBy(i))})
		}
	}
	renew := now-l.dealtAt >= roles.Term(l.dealer.Limits)/4
	if renew {
		l.dealtAt = now
	}
	for rank, role := range l.dealer.Deal(now, in) {
		if to := in.Followers[rank]; role != l.dealt[to.Index] || renew && role.Keeps || to.Keeps && !role.Keeps {
			l.dealt[to.Index] = role
			status := &control.ReplicaStatus{Role: &control.Role{Keeps: role.Keeps, Upstream: uint32(role.Upstream), First: role.First}}
			r.world.Send(grid.NodeID{Group: r.cfg.Self.Group, Index: uint16(to.Index)}, grid.Pulse, control.Append([]byte{byte(grid.FrameStatus)}, status))
		}
	}
}

// holdsUpAMove reports whether a step has long lacked a majority, or has waited for one more replica, which the group can't spare.
func (f *observations) holdsUpAMove(now time.Duration) bool {
	long := &f.r.cfg.Limits.CatchUp.Lag
	for _, a := range f.agreed {
		if !a.logged && now-a.since >= long.Get() {
			return true
		}
	}
	return f.stalled.move != 0 && now-f.stalledAt >= 2*long.Get()
}

// witnesses returns how many equal hashes verify an entry here.
func (r *Replica) witnesses() int {
	if r.leader == nil {
		return grid.Majority(r.cfg.Replicas)
	}
	return grid.Witnesses(r.cfg.Replicas, r.cfg.Runners)
}
