package replica

import (
	"errors"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/storage/store"
)

// With Replica.DeltaInterval set, only a busy group's nearest majority and one more run its entries. The others stand by: they keep
// the log, and take each checkpoint of one follower, the donor, as a delta. A checkpoint is verified before it is sent.
// A standby goes back to running entries when its leader stops renewing the role, which that does at any move or failure.

// The first byte of a grid.FrameStandby.
const (
	standbyRole      = iota // from the leader, with the donor's index
	standbySubscribe        // to the donor
	standbyDelta
)

type delta struct {
	from, to uint64
	data     []byte
}

// standby belongs to the control lane.
type standby struct {
	roleUntil time.Duration
	deltaAt   time.Duration // when the last came, or the wait for the first began; 0 if the replica runs entries
	pending   []delta       // until its own checkpoint is the one that the first begins at
	index     uint64        // that the deltas lead to
	resume    func()        // opens the machine again; nil until that has been dropped

	subscribedUntil [grid.MaxReplicas]time.Duration
	cutAt           time.Duration
}

func (r *Replica) sendStandby(to int, frame []byte) {
	channel := grid.Urgent
	if frame[1] == standbyDelta {
		channel = grid.Bulk
	}
	r.world.Send(grid.NodeID{Group: r.cfg.Self.Group, Index: uint16(to)}, channel, frame)
}

func (l *leader) appointStandbys() {
	r, t := l.r, &l.r.state.tasks
	if r.cfg.DeltaInterval == 0 || r.cfg.Self.Group == grid.Registry || l.halted || t.Moving || len(t.Offers)+len(t.Copies)+len(t.Reached)+len(t.Compile) > 0 ||
		!r.node.Busy() && !l.backlogged && r.world.Elapsed()-l.pacer.ProposedAt() > r.tickInterval() || r.state.agreement.stalled() {
		return
	}
	var near, far []int
	for step := 1; step < r.cfg.Replicas; step++ {
		if i := (int(r.cfg.Self.Index) + step) % r.cfg.Replicas; r.node.Live(i) && (r.node.Far(i) || l.observations.slow(i)) {
			far = append(far, i)
		} else if r.node.Live(i) {
			near = append(near, i)
		}
	}
	followers, running := append(near, far...), grid.Majority(r.cfg.Replicas)
	for _, i := range followers[min(running, len(followers)):] {
		r.sendStandby(i, []byte{byte(grid.FrameStandby), standbyRole, byte(followers[running-1])})
	}
}

func (r *Replica) onStandby(from int, content []byte) {
	b, in, now := &r.standby, wire.Read(content), r.world.Elapsed()
	lease := now + r.cfg.Limits.Consensus.ElectionTimeout.Get()
	switch in.Uint() {
	case standbyRole:
		if b.roleUntil = lease; b.deltaAt == 0 && r.fit() {
			b.deltaAt, b.index = now, r.state.fed
		}
		r.sendStandby(int(in.Uint()%uint64(r.cfg.Replicas)), []byte{byte(grid.FrameStandby), standbySubscribe})
	case standbySubscribe:
		b.subscribedUntil[from] = lease
	case standbyDelta:
		switch d := (delta{in.Uint(), in.Uint(), in.Rest()}); {
		case b.deltaAt == 0 || d.from < b.index:
		case b.resume == nil && (len(b.pending) == 0 || d.from == b.index):
			b.pending, b.index = append(b.pending, d), d.to
			r.applier.needCheckpoint(b.pending[0].from)
		case d.from == b.index:
			b.index, b.deltaAt = d.to, now
			r.applier.lane.Do(func() { r.applier.applyDelta(d) })
		default:
			r.endStandby()
		}
	}
}

// limit returns up to where entries may be run.
func (b *standby) limit(last uint64) uint64 {
	if len(b.pending) > 0 {
		return min(last, b.pending[0].from)
	} else if b.deltaAt != 0 {
		return 0
	}
	return last
}

func (r *Replica) tickStandby() {
	b, s, a, now := &r.standby, &r.state, r.applier, r.world.Elapsed()
	var subscribers replicaSet
	for i, until := range b.subscribedUntil {
		if until > now {
			subscribers |= 1 << i
		}
	}
	if a.subscribers.Store(uint64(subscribers)); subscribers != 0 && now-b.cutAt >= r.cfg.DeltaInterval {
		b.cutAt = now
		a.needCheckpoint(s.applied)
	}
	switch {
	case b.deltaAt == 0:
	case now > b.roleUntil || r.leader != nil || now-b.deltaAt > 2*r.cfg.DeltaInterval+r.limits.WitnessTimeout.Get():
		r.endStandby()
	case len(b.pending) > 0 && s.checkpoint == b.pending[0].from:
		r.cfg.Event("standing by")
		r.reopenState("running entries again", func(done func()) {
			r.control.Do(func() {
				for _, d := range b.pending {
					a.lane.Do(func() { a.applyDelta(d) })
				}
				if b.pending, b.resume = nil, done; b.deltaAt == 0 {
					r.endStandby()
				} else {
					b.deltaAt = r.world.Elapsed()
				}
			})
		})
	}
}

func (r *Replica) endStandby() {
	b, a := &r.standby, r.applier
	if resume := b.resume; resume != nil {
		a.lane.Do(func() {
			a.saveDeltas()
			resume()
		})
	}
	b.deltaAt, b.pending, b.resume = 0, nil, nil
}

func (a *applier) applyDelta(d delta) {
	var err error
	if a.cutDeltas, err = a.r.store.ApplyDelta(d.to, d.data); err != nil {
		a.r.fail(errors.Join(store.ErrDamaged, err))
	} else if a.r.store.Dirty() > a.dirtyLimit() || a.r.world.Elapsed() >= a.deltasDueAt {
		a.saveDeltas()
	}
	a.r.provideMemory()
}

// saveDeltas writes on the machine lane, for which nobody is waiting.
func (a *applier) saveDeltas() {
	if a.cutDeltas == nil {
		return
	}
	r, checkpoint := a.r, a.cutDeltas()
	a.cutDeltas, a.deltasDueAt = nil, r.world.Elapsed()+r.limits.ReplayTime.Get()
	if err := checkpoint.Write(); err != nil {
		r.fail(err)
		return
	}
	r.store.Finish(checkpoint)
	r.control.Do(func() { r.state.checkpoint = checkpoint.Index() })
}
