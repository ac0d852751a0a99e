package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/catchup"
	"meridian/internal/replica/roles"
	"meridian/internal/storage/store"
)

// This file joins package roles to the replica. A keeper is a follower whose machine is closed, and that takes one delta after another.

const (
	frameRole = iota
	frameOutput
	frameTables

	busyBytes  = 16 << 10 // of log in a tick
	quietAfter = 2 * time.Second
	roleLease  = 1500 * time.Millisecond
)

// keepers belongs to the control lane.
type keepers struct {
	role      roles.Role
	roleUntil time.Duration
	keeping   bool
	resume    func()        // opens the machine again; nil until that is closed
	facts     catchup.Facts // of the last delta
	resumedAt time.Duration // 0 once it is level
	openedAt  time.Duration
	restUntil time.Duration

	busyAt, arrivalsAt, stalledAt time.Duration
	cutAt                         time.Duration // a donor's
	dealt                         [grid.MaxReplicas]roles.Role

	voice      atomic.Bool
	downstream atomic.Uint32
	ordering
}

func (r *Replica) hasKeepers() bool { return roles.Runners > 0 && r.cfg.Self.Group != grid.Registry }

func (r *Replica) witnesses() int {
	if r.hasKeepers() && roles.Witnesses > 0 {
		return roles.Witnesses
	}
	return grid.Majority(r.cfg.Replicas)
}

func (l *leader) dealRoles() {
	r, k, t, now := l.r, &l.r.keepers, &l.r.state.tasks, l.r.world.Elapsed()
	if !r.hasKeepers() {
		return
	}
	if len(t.Copies)+len(t.Checks)+len(t.Reached)+len(t.Compile) > 0 {
		k.arrivalsAt = now
	}
	if r.state.verification.stalledTicks > 2 {
		k.stalledAt = now
	}
	var followers []int
	for step := 1; step < r.cfg.Replicas; step++ {
		if i := (int(r.cfg.Self.Index) + step) % r.cfg.Replicas; r.node.Live(i) {
			followers = append(followers, i)
		}
	}
	runners := roles.Runners
	if now-k.stalledAt < roleLease/3 {
		runners++
	}
	if now-k.arrivalsAt < quietAfter {
		runners = max(runners, roles.Arrivals)
	}
	quiet := now-k.busyAt > quietAfter
	orders := roles.Ordering && !quiet && now-k.arrivalsAt > quietAfter && !t.Moving
	if quiet {
		runners = r.cfg.Replicas
	} else if orders {
		runners++
	}
	if !orders {
		r.stopOrdering()
	}
	running := min(runners-1, len(followers))
	level := !slices.ContainsFunc(followers[:running], func(i int) bool { return l.appliedBy(i)+16 < r.node.Commit() })
	for rank, role := range roles.Deal(followers, running) {
		i := followers[rank]
		role.Voice = orders && rank == 0
		if role.Keeps && !level && !k.dealt[i].Keeps && l.observations.statuses[i].GetSound() {
			role = roles.Role{}
		}
		if role != k.dealt[i] || r.ticks%4 == 0 {
			frame := wire.Bool(wire.Bool(wire.Uint(wire.Bool([]byte{byte(grid.FrameRoles), frameRole}, role.Keeps), role.Upstream), role.Head), role.Voice)
			r.world.Send(grid.NodeID{Group: r.cfg.Self.Group, Index: uint16(i)}, grid.Pulse, wire.Uint(frame, role.Downstream))
		}
		k.dealt[i] = role
	}
}

func (r *Replica) onRoles(from int, content []byte) {
	k, in := &r.keepers, wire.Read(content)
	if kind := in.Uint(); kind == frameOutput {
		r.onVoice(&in)
	} else if kind == frameTables {
		if k.resume != nil {
			r.task.Do(func() { r.shipTables(append([]byte{byte(grid.FrameRoles)}, content...)) })
			r.pull.Do(func() { r.deltas.receiver.TakeTables(in.Uint(), in.Uint(), in.Rest()) })
		}
	} else if r.known.Known && from == int(r.known.Index) {
		k.role, k.roleUntil = roles.Role{Keeps: in.Bool(), Upstream: int(in.Uint()), Head: in.Bool(), Voice: in.Bool(), Downstream: int(in.Uint())}, r.world.Elapsed()+roleLease
		k.voice.Store(k.role.Voice)
		k.downstream.Store(uint32(k.role.Downstream))
		r.followRole()
	}
}

func (r *Replica) followRole() {
	k, now := &r.keepers, r.world.Elapsed()
	switch keeps := k.role.Keeps && now < k.roleUntil && r.leader == nil && now >= k.restUntil; {
	case keeps && !k.keeping && r.fit() && r.node.Trusted() && !r.store.Pinned():
		k.keeping, k.facts = true, catchup.Facts{}
		checkpoint := r.state.checkpoint
		r.cfg.Log.Info("X keeping")
		r.server.Keeping.Store(true)
		r.recovery.reopenState("running entries again", func(done func()) {
			if err := r.store.Rewind(); err != nil {
				r.fail(err)
			}
			r.control.Do(func() { k.resume, r.state.checkpoint = done, checkpoint })
		})
	case !keeps && k.resume != nil:
		resume := k.resume
		k.keeping, k.resume, k.resumedAt, k.openedAt, k.restUntil = false, nil, now, 0, now+roleLease/3
		r.server.Keeping.Store(false)
		r.pull.Do(func() { r.deltas.receiver.StopKeeping(resume) })
	}
}

// lostRunner has the first keeper start before a leader has asked it to.
func (r *Replica) lostRunner(peer int) {
	if k := &r.keepers; k.keeping && k.role.Head && r.known.Known {
		rank := func(i int) int { return (i - int(r.known.Index) + r.cfg.Replicas) % r.cfg.Replicas }
		if rank(peer) < rank(int(r.cfg.Self.Index)) {
			k.role.Keeps = false
			r.followRole()
		}
	}
}

func (r *Replica) tickKeepers() {
	k, now := &r.keepers, r.world.Elapsed()
	if !r.hasKeepers() {
		return
	}
	if r.log.Bytes(r.lastAtTick) > busyBytes {
		k.busyAt = now
	}
	if r.leader == nil {
		k.dealt = [grid.MaxReplicas]roles.Role{}
		r.stopOrdering()
	}
	if r.followRole(); k.resume != nil && roles.Interval > 0 {
		upstream := k.role.Upstream
		r.pull.Do(func() { r.deltas.receiver.Keep(upstream, r.onKept) })
	}
	if !k.keeping && k.role.Downstream != 0 && r.leader == nil && roles.Interval > 0 && now-k.cutAt > roles.Interval-r.tickInterval()/2 {
		k.cutAt = now
		r.applier.needCheckpoint(r.state.applied)
	}
}

func (r *Replica) shipTables(frame []byte) {
	if to := r.keepers.downstream.Load(); to != 0 {
		if len(frame) > grid.MaxFrameBytes {
			frame = append(frame[:2], 0, 0)
		}
		r.world.Send(grid.NodeID{Group: r.cfg.Self.Group, Index: uint16(to - 1)}, grid.Bulk, frame)
	}
}

func init() {
	if roles.Runners > 0 && roles.Interval > 0 {
		store.Overlaps = 32
	}
}

func (r *Replica) onKept(facts catchup.Facts) {
	r.control.Do(func() {
		if r.keepers.keeping {
			r.keepers.facts, r.state.checkpoint = facts, facts.Index
			r.sendOwnStatus()
		}
	})
}

// noteResumed follows each report of the machine lane.
func (r *Replica) noteResumed() {
	k, now := &r.keepers, r.world.Elapsed()
	if k.resumedAt == 0 {
		return
	}
	if k.openedAt == 0 {
		k.openedAt = now
	}
	if r.state.executed+2 >= r.node.Commit() {
		r.cfg.Log.Info("X level", "open_ms", (k.openedAt - k.resumedAt).Milliseconds(), "all_ms", (now - k.resumedAt).Milliseconds())
		k.resumedAt = 0
	}
}

func (k *keepers) amend(s *control.ReplicaStatus) {
	if k.keeping {
		s.Applied, s.Durable = k.facts.Index, k.facts.Index
	}
}

// standIn gives a keeper's status the figures that only a machine knows. They are the leader's, which shares its disk here.
func (f *observations) standIn(from int, s *control.ReplicaStatus) {
	if own := f.statuses[f.r.cfg.Self.Index]; f.r.hasKeepers() && !s.Sound && f.r.node.Live(from) && own != nil {
		s.Disk, s.RoomPercent, s.Delay = f.r.disk.credit, own.RoomPercent, own.Delay
	}
}
