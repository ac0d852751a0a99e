package replica

import (
	"time"

	"meridian/internal/statemachine/machine"
	"meridian/internal/upgrade"
)

// A switchover is a replica's part in a rollout (package upgrade). It belongs to the control lane.
//
//  1. On hearing the order the replica writes a checkpoint, so that calls will wait only for a small one.
//  2. Its leader logs the halt entry. The state stops there, and the log goes on: elections and fences still append their empty
//     entries, which are left for the next build to apply. No leader appends any other.
//  3. It checkpoints at that entry, once a majority has verified it, and reports so.
//  4. When a majority has that checkpoint, it lets its node start the next build.
//
// Its peers may have left by then. The halt that they publish says all that they would have: that the entry is committed, and
// its hash. So a replica whose log has the entry finishes alone. Any other leaves too, and the next build fetches it a state.
type switchover struct {
	r     *Replica
	agent *upgrade.Agent

	order    uint64 // that the rest is about
	reported upgrade.Stage
	prepared uint64        // the index that step 1 has asked to have saved
	finalAt  time.Duration // when it learned that a majority has the checkpoint, or 0
	released bool
}

// A halted state has applied a halt entry.
type halted struct {
	entryHash
	committedBy uint64 // a term
	order       *upgrade.Order
}

func haltOf(m *machine.Machine) *halted {
	if m == nil || m.Halted() == nil {
		return nil
	}
	return &halted{entryHash{m.Index(), m.StateHash()}, m.Term, m.Halted()}
}

// review takes the steps that have become possible.
func (w *switchover) review() {
	r, v := w.r, w.agent.View()
	if v.Arrived != 0 && v.Order == nil && r.node.Trusted() && r.known.Known && r.fit() {
		w.turnTo(v.Arrived)
		w.arrive(v.Since)
	}
	if v.Order == nil {
		return
	}
	w.turnTo(v.Order.Id)
	w.prepare()
	if v.Halt != nil && !r.state.restoring {
		r.learn(entryHash{v.Halt.Index, v.Halt.Hash})
		r.release()
	}
	h := r.state.halted
	if h != nil || w.logHas(v.Halt) {
		w.report(upgrade.Stage_LOGGED, nil)
	}
	if h != nil && r.state.checkpoint == h.index && w.reported < upgrade.Stage_STOPPED {
		w.report(upgrade.Stage_STOPPED, &upgrade.Halt{Index: h.index, Term: r.committedTerm(h.index), Hash: h.hash, CommittedBy: h.committedBy})
	}
	if !w.released && v.Halt.Final(r.cfg.Replicas) && w.mayLeave(v) {
		w.released = true
		w.agent.Release(w.order)
	}
}

func (w *switchover) turnTo(order uint64) {
	if order != w.order {
		*w = switchover{r: w.r, agent: w.agent, order: order}
	}
}

func (w *switchover) report(stage upgrade.Stage, halt *upgrade.Halt) {
	if stage > w.reported {
		w.reported = stage
		w.r.cfg.Event("rollout: " + stage.String())
		w.agent.Report(w.order, stage, halt)
	}
}

// arrive ends the rollout that has brought this build: once the converted state is verified, it replaces the old checkpoint.
func (w *switchover) arrive(halt uint64) {
	r := w.r
	switch {
	case r.state.checkpoint > halt || r.disk.starved && r.state.verification.verified.index > halt:
		w.report(upgrade.Stage_SERVING, nil)
	case r.state.applied > halt:
		r.applier.needCheckpoint(halt + 1) // which asks the peers to verify it, if no entry comes that says so
	}
}

// prepare is step 1. A replica that can't write a checkpoint soon isn't waited for.
func (w *switchover) prepare() {
	r := w.r
	if w.prepared == 0 && r.state.applied > 0 {
		w.prepared = r.state.applied
		r.applier.needCheckpoint(w.prepared)
	}
	if r.state.checkpoint >= w.prepared || !r.fit() || !r.known.Known || r.disk.starved {
		w.report(upgrade.Stage_READY, nil)
	}
}

// logHas reports whether the log has a halt's entry, and so the committed ones before it. The halt may be nil.
func (w *switchover) logHas(halt *upgrade.Halt) bool {
	if halt.GetTerm() == 0 {
		return false
	}
	term, _ := w.r.log.Term(halt.Index)
	return term == halt.Term
}

// committed returns up to where the log may be applied, and a term by which it was committed that far.
func (w *switchover) committed() (index, term uint64) {
	r := w.r
	if halt := w.agent.View().Halt; w.logHas(halt) {
		return halt.Index, max(r.node.Term(), halt.CommittedBy)
	} else if h := r.state.halted; h != nil {
		return h.index, r.node.Term()
	}
	return r.node.Commit(), r.node.Term()
}

// mayLeave is asked once a majority has the checkpoint.
func (w *switchover) mayLeave(v *upgrade.View) bool {
	r, now := w.r, w.r.world.Elapsed()
	if w.finalAt == 0 {
		w.finalAt = max(now, 1)
		r.control.After(v.Linger+1, r.settle)
	}
	lingered := now-w.finalAt >= v.Linger
	switch base, _ := r.log.Base(); {
	case w.reported >= upgrade.Stage_STOPPED:
		return r.leader == nil || !v.Laggards || lingered // a few more appends may spare a peer the fetching of a whole state
	case !lingered || r.fit() && !r.disk.starved && (r.state.halted != nil || w.logHas(v.Halt) && base <= r.state.fed):
		return false
	}
	r.cfg.Log.Warn("this replica has missed the entry at which its group stopped, and the next build will fetch a peer's state", "index", v.Halt.Index)
	r.cfg.Event("rollout: halt missed")
	return true
}

// logIsHalted reports whether the log has a halt entry of this build's, committed or not. Only empty ones can follow that.
func (w *switchover) logIsHalted() bool {
	entry, _ := w.r.lastUnapplied(func(e machine.Opened) bool { return e.Halt != nil || e.Stamp != 0 })
	return entry.Halt != nil || w.r.state.halted != nil || w.r.stopped.Load() // or if the log could not be read
}

// proposeHalt reports whether the leader has just logged the halt entry.
func (w *switchover) proposeHalt() bool {
	v := w.agent.View()
	if !v.HaltNow || !w.r.node.Propose(machine.HaltEntry(v.Order)) {
		return false
	}
	w.r.cfg.Event("rollout: halt proposed")
	w.r.node.SetEager(true)
	return true
}

// onHalted must come before the machine lane's report of the halt entry, or a new leader might not know of it.
func (w *switchover) onHalted(h *halted) {
	r := w.r
	if r.state.halted = h; w.agent != nil {
		w.agent.Follow(h.order)
	}
	r.tellPeers(hashFrame{hasState: true, index: h.index, hash: h.hash, durable: r.durable()}) // no later entry will say that it is verified
}

// noteRollout follows each entry, and the opening of a state, on the machine lane.
func (a *applier) noteRollout() {
	r, index := a.r, a.machine.Index()
	if h := haltOf(a.machine); h != nil {
		a.queue = nil
		a.tellControl(func() { r.switchover.onHalted(h) })
	}
	if a.registry == nil || r.cfg.Upgrade == nil {
		return
	}
	if order := a.registry.Ordered(); order != nil && order != a.ordered {
		a.ordered = order
		a.tellControl(func() {
			r.hold(index, func() { r.cfg.Upgrade.Follow(order) })
			r.release()
		})
	}
}

// missedHalt reports whether the checkpoint on disk is an earlier build's, from before its halt entry.
func (r *Replica) missedHalt() bool {
	since := r.cfg.Upgrade.View().Since
	if since == 0 {
		return false
	}
	index, _, err := r.store.OnDisk(nil)
	return err == nil && 0 < index && index < since
}

const missedSwitch = "it had missed its group's switch to this build"
