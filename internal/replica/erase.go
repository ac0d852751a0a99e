package replica

import (
	"time"

	"meridian/internal/diskspace"
	"meridian/internal/grid/control"
	"meridian/internal/machine"
)

// A replica that can't write a checkpoint can't free anything by following its group: a deletion frees space only
// through a later checkpoint. So a replica that stays starved erases its state, as soon as that is older than the
// stable index (consensus/stable.go). So does one whose catch-up has run out of space.
//
// An erased replica has room for its log again, which it keeps from the stable index on. So it votes, and helps to
// admit a replica that has restarted. It fetches a peer's state when the leader's figure says that one may fit.

// erasure belongs to the control lane.
type erasure struct {
	unstarvedAt time.Duration // when it last could write a checkpoint and take entries
	starvedLong bool          // that is more than SpacePatience ago

	advice     *control.SpaceAdvice
	adviceTerm uint64

	catchUpAt    time.Duration // when the last catch-up began
	fetchedBytes int64         // by all those before it
	// After a catch-up has run out of space, the next waits until retryAt, or until the group has shrunk.
	retryAt      time.Duration
	largestBytes int64 // that the group has had since that catch-up began
}

// reviewErasure follows each measurement of the disk.
func (r *Replica) reviewErasure(usage diskspace.Usage) {
	d, now := &r.disk, r.world.Elapsed()
	if d.unstarvedAt == 0 || r.state.restoring || !d.starved && usage.Allows(diskspace.Checkpoint) {
		d.unstarvedAt = now
	}
	d.starvedLong = r.limits.SpacePatience.Reached(now - d.unstarvedAt)
	switch needed := r.spaceAdvice().GetStateBytes(); {
	case d.starvedLong && r.state.fed < r.node.Stable():
		r.cfg.Log.Warn("erasing the state, which the group no longer needs, because the disk is full", "index", r.state.applied)
		r.lastRepair = "its disk was full"
		r.erase()
	case r.state.erased && usage.Spare(diskspace.CatchUp) > needed && (now >= d.retryAt || needed < d.largestBytes/8*7):
		d.largestBytes = needed
		base, _ := r.log.Base()
		r.restore(max(base, machine.FirstIndex), r.lastRepair)
	case r.state.restoring && !r.state.erased && r.spaceAdvice() != nil:
		if fetched, _ := r.puller.CatchUpProgress(); needed < (d.largestBytes-(fetched-d.fetchedBytes))/2-usage.Batch() {
			r.puller.Lane.Do(r.beginCatchUpAgain)
		}
	}
}

// restoreIfItFits is restore for a state that is older than the stable index. The peers pin an image for each catch-up,
// which can cost them as much space again as their states take, so one that must fail is not begun. On a disk that
// is low the state is only erased, and reviewErasure goes on when the leader has had time to give its figure.
func (r *Replica) restoreIfItFits(atLeast uint64, why string) {
	if !r.space.Usage().Low() {
		r.restore(atLeast, why)
		return
	}
	r.cfg.Log.Warn("erasing the state, because the disk is nearly full", "why", why)
	r.lastRepair, r.disk.retryAt = why, r.world.Elapsed()+r.cfg.Limits.Transfer.SpaceInterval.Use()
	r.erase()
	r.stand()
}

// beginCatchUpAgain is called on the puller's lane when the group has shrunk so much that a new image is far smaller
// than the rest of the old one.
func (r *Replica) beginCatchUpAgain() {
	if r.puller.AbandonImage() {
		r.cfg.Event("catch-up begun again for a smaller state")
		r.control.Do(r.erase)
	}
}

// onNoSpace takes the puller's word that a catch-up has run out of space, on its lane. The leader's figure is only
// a lower bound, so that may happen again and again. Each try copies all that fits, so a long one means a long pause.
func (r *Replica) onNoSpace() {
	r.discardDamaged()
	r.control.Do(func() {
		d, now, limits := &r.disk, r.world.Elapsed(), &r.cfg.Limits.Transfer
		r.cfg.Log.Warn("the disk has no space for a peer's state")
		d.retryAt = now + limits.SpaceInterval.Use() + min(4*(now-d.catchUpAt), limits.ImagePatience.Get())
		r.erase()
		r.settle()
	})
}

func (r *Replica) erase() {
	r.cfg.Event("state erased for lack of disk space")
	r.leaveState()
	r.reopenState("", func(func()) {
		if err := r.store.Erase(); err != nil {
			r.fail(err)
		}
	})
	r.state.erased = true
}

// leaveState comes before the state is erased or replaced. On a disk that is low, another program must not get its space.
func (r *Replica) leaveState() {
	r.disk.catchUpAt = r.world.Elapsed()
	if r.disk.fetchedBytes, _ = r.puller.CatchUpProgress(); !r.state.restoring {
		r.disk.largestBytes = 0
	}
	if r.space.Usage().Low() {
		r.space.Hold()
	}
	r.node.Distrust()
}

// adviseOnSpace answers the standing of a replica that is starved or has no state.
//
// A starved replica may have applied all that there is, in memory, and its state is then not older than the stable
// index. So if a majority has space, that replica is told to stop applying, and an entry is made for it to miss.
func (f *facts) adviseOnSpace(to int, s *control.Standing) {
	r := f.r
	if to == int(r.cfg.Self.Index) || r.state.restoring || r.disk.credit == nil || !s.Starved && s.Applied != 0 {
		return
	}
	advice := &control.SpaceAdvice{StateBytes: r.disk.storedBytes, FallBehind: s.Starved && f.short(to)}
	if advice.FallBehind {
		f.note()
	}
	r.sendStanding(to, &control.Standing{SpaceAdvice: advice})
}

func (r *Replica) onSpaceAdvice(from int, advice *control.SpaceAdvice) {
	if r.known.Known && int(r.known.Index) == from {
		r.disk.advice, r.disk.adviceTerm = advice, r.known.Term
		r.disk.largestBytes = max(r.disk.largestBytes, advice.StateBytes)
	}
}

// spaceAdvice returns the present leader's last advice, or nil.
func (r *Replica) spaceAdvice() *control.SpaceAdvice {
	if !r.known.Known || r.known.Term != r.disk.adviceTerm {
		return nil
	}
	return r.disk.advice
}
