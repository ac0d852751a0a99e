package replica

import (
	"time"

	"meridian/internal/replica/transfer"
	"meridian/internal/storage/diskspace"
)

// recovery replaces a replica's state: with a peer's, or with its own checkpoint. It belongs to the control lane.
type recovery struct {
	r *Replica

	lastRepair string
	restoredAt time.Duration
	chasing    bool   // it has had to be restored twice running, and hasn't caught up since
	reranFrom  uint64 // what was verified at its last rerun
}

// restore drops this replica's state, and fetches a peer's as of an index or later. The log goes on. The state must
// be faulty, or older than the stable index: see consensus/stable.go.
func (c *recovery) restore(atLeast uint64, why string) {
	r := c.r
	atLeast = max(atLeast, r.cfg.Upgrade.View().Since)
	r.cfg.Log.Warn("rebuilding the state from a peer", "why", why, "index", atLeast)
	r.cfg.Event("catch-up begun")
	c.lastRepair = why
	c.chasing = c.restoredAt != 0 && !r.limits.ChaseWindow.Reached(r.world.Elapsed()-c.restoredAt)
	// An older state would leave more of the log to replay, with more moves whose copies are gone. But one
	// that is half fetched is worth finishing. No peer need have a verified state beyond the stable index.
	fresh := max(atLeast, r.node.Stable())
	base, _ := r.log.Base()
	missed := transfer.Wait{Move: r.state.awaited, Index: max(r.state.applied, base)}
	r.leaveState()
	c.reopenState("catch-up done", func(done func()) {
		r.puller.Restore(atLeast, fresh, missed, func() {
			r.cfg.dir().DiscardDamaged()
			r.control.Do(func() { c.restoredAt = r.world.Elapsed() })
			done()
		})
	})
}

// reopenState stops the machine while the store is changed beneath it: see applier.reopen.
func (c *recovery) reopenState(event string, change func(done func())) {
	r := c.r
	generation := r.state.generation + 1
	r.state.verification.gate.refuse(func(time.Duration) bool { return true })
	r.state = state{generation: generation, restoring: true}
	r.server.Confirm(0)
	r.applier.lane.Do(func() { r.applier.reopen(generation, event, change) })
}

// needImage asks the leader to have the followers pin an image, or stops asking. It may be called from any lane.
func (c *recovery) needImage(needed bool) {
	r := c.r
	r.control.Do(func() {
		if r.state.imageRequest = 0; needed {
			r.state.imageRequest = r.world.Random() | 1
			r.sendOwnStatus()
			r.settle()
		}
	})
}

// A rerun is a replay of the log from the checkpoint on disk, which a fault that doesn't repeat leaves no hash in.
type rerun struct {
	target entryHash // the last that is verified, of which a checkpoint is cut
	former entryHash // how far the state that was dropped had got
}

const rerunEvent = "log run again"

// rerun drops all that is not on disk. Of two states that differ neither is chosen, so no guess can lose the sound one.
// If they differ again, the checkpoint lets a third replica run the same entries, and break the tie.
func (c *recovery) rerun(why string) {
	r := c.r
	s := &r.state
	c.reranFrom = s.verification.verified.index
	c.replayFromCheckpoint(why, rerun{s.verification.verified, entryHash{s.applied, s.hash}})
}

func (c *recovery) replayFromCheckpoint(why string, again rerun) {
	r := c.r
	r.cfg.Log.Warn("running the log again from the last checkpoint", "why", why, "checkpoint", r.state.checkpoint, "index", r.state.applied)
	rewind := r.store.Rewind
	if again == (rerun{}) { // only an entry is in doubt, and not this replica's memory
		rewind = r.store.RollBack
	}
	c.reopenState(rerunEvent, func(done func()) {
		if err := rewind(); err != nil {
			r.fail(err)
			return
		}
		r.applier.lane.Do(func() { r.applier.rerun = again })
		done()
	})
}

// checkRerun follows each entry.
func (a *applier) checkRerun(now entryHash) {
	r := a.r
	if now.index == a.rerun.former.index && now != a.rerun.former {
		a.tellControl(func() {
			r.cfg.Log.Error("this replica's state had diverged: the same entries have now given another", "index", now.index)
			r.cfg.Event("diverged")
			r.recovery.lastRepair = "its state had diverged, and it ran the log again"
		})
	}
	if now == a.rerun.target {
		a.verified = now
	} else if now.index == a.rerun.target.index {
		recorded := a.rerun.target
		a.rerun.target = entryHash{}
		a.report(nil, nil)
		a.tellControl(func() { r.onMismatch(recorded) })
	}
}

// chases reports whether sources should keep their copies for this replica. That doesn't help one with no space for a state.
func (r *Replica) chases() bool {
	return r.recovery.chasing && !r.state.erased && r.space.Usage().Allows(diskspace.CatchUp)
}
