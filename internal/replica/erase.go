package replica

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

// A replica that can't write a checkpoint can't free anything by following its group: a deletion frees space only
// through a later checkpoint. So a replica that stays starved erases its state, once the group has no need of it. So does
// one whose catch-up has run out of space, which has only a part of a peer's state by then.
//
// The stable index (consensus/stable.go) can't say that the group has no need of a state. It is a memory of what a majority
// could replay, and after a restart the very replicas that made it are behind it. So a replica that is behind it only asks,
// and the leader agrees when a majority of the others, which are in touch and aren't asking too, have said since that they
// have reached it. A replica that asks is counted for nobody, so no two of them erase on each other's account.
//
// An erased replica has room for its log again, which it keeps from the stable index on. So it votes, and helps to
// admit a replica that has restarted. It fetches a peer's state when the leader's figure says that one may fit.

// erasure belongs to the control lane.
type erasure struct {
	unstarvedAt time.Duration // when it last could write a checkpoint and take entries
	starvedLong bool          // that is more than SpaceTimeout ago

	request     uint64 // see control.ReplicaStatus
	requestedAt time.Duration
	behindAt    time.Duration // when it found itself behind the leader's log on a low disk, or 0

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
	d.starvedLong = r.limits.SpaceTimeout.Reached(now - d.unstarvedAt)
	r.reviewRequest()
	base, _ := r.log.Base()
	usage.Available += r.log.Bytes(base) // the log gives way: see squeeze.go
	spare := usage.SpareForState(diskspace.CatchUp)
	switch needed := r.spaceAdvice().GetStateBytes(); {
	case r.state.erased && spare > needed && (now >= d.retryAt || needed < d.largestBytes/8*7):
		d.largestBytes = needed
		r.beginSqueeze(min(spare-needed, usage.Spare(diskspace.CatchUp)))
		r.recovery.restore(max(base, machine.FirstIndex), r.recovery.lastRepair)
	case r.state.restoring && !r.state.erased && r.spaceAdvice() != nil:
		if fetched, _ := r.puller.CatchUpProgress(); needed < (d.largestBytes-(fetched-d.fetchedBytes))/2-usage.Batch() {
			r.puller.Lane.Do(r.beginCatchUpAgain)
		}
	}
}

// reviewRequest asks the leader for leave to erase the state, or stops asking. A request is soon replaced by another,
// so that neither an answer nor what it rests on can be old.
func (r *Replica) reviewRequest() {
	d, now := &r.disk, r.world.Elapsed()
	switch wanted := !r.state.restoring && r.state.fed < r.node.Stable() && (d.starvedLong || d.behindAt != 0); {
	case !wanted:
		d.request = 0
	case d.request == 0 || r.limits.SpaceTimeout.Reached(now-d.requestedAt):
		d.request, d.requestedAt = r.world.Random()|1, now
		r.sendOwnStatus()
	}
}

// onMayErase takes a leader's answer to a request: a majority of the others have states at this index or later.
func (r *Replica) onMayErase(request, index uint64) {
	d := &r.disk
	if r.reviewRequest(); request != d.request || r.state.fed >= index {
		return
	}
	r.cfg.Log.Warn("erasing the state, because the disk is full and a majority has a newer one", "index", r.state.applied, "theirs", index)
	if r.recovery.lastRepair = "its disk was full"; d.behindAt != 0 {
		d.retryAt = r.world.Elapsed() + r.cfg.Limits.Transfer.SpaceInterval.Use() // by then the leader has given its figure
	}
	r.erase()
	r.sendOwnStatus()
}

// restoreIfItFits is restore for a state that the log no longer continues. The peers pin an image for each catch-up,
// which can cost them as much space again as their states take, so one that must fail is not begun. On a disk that
// is low the replica asks to erase its state, and reviewErasure goes on from there. If no leave comes, the group may
// be unable to commit without this replica. So it does begin, and its state stays on disk until a peer sends a newer one.
func (r *Replica) restoreIfItFits(atLeast uint64, why string) {
	d, now := &r.disk, r.world.Elapsed()
	if d.behindAt == 0 {
		d.behindAt = now
	}
	if !r.space.Usage().Low() || r.leader != nil || r.limits.SpaceTimeout.Reached(now-d.behindAt) {
		r.recovery.restore(atLeast, why)
	}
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
	r.cfg.dir().DiscardDamaged()
	r.control.Do(func() {
		d, now, limits := &r.disk, r.world.Elapsed(), &r.cfg.Limits.Transfer
		r.cfg.Log.Warn("the disk has no space for a peer's state")
		fetched, _ := r.puller.CatchUpProgress()
		d.squeeze.speed = float64(fetched-d.fetchedBytes) / max(now-d.catchUpAt, 1).Seconds()
		d.retryAt = now + limits.SpaceInterval.Use() + min(4*(now-d.catchUpAt), limits.ImageTimeout.Get())
		r.erase()
		r.settle()
	})
}

func (r *Replica) erase() {
	r.cfg.Event("state erased for lack of disk space")
	r.leaveState()
	r.recovery.reopenState("", func(func()) {
		if err := r.store.Erase(); err != nil {
			r.fail(err)
		}
	})
	r.state.erased = true
}

// leaveState comes before the state is erased or replaced. On a disk that is low, another program must not get its space.
func (r *Replica) leaveState() {
	r.disk.catchUpAt, r.disk.behindAt, r.disk.request = r.world.Elapsed(), 0, 0
	if r.disk.fetchedBytes, _ = r.puller.CatchUpProgress(); !r.state.restoring {
		r.disk.largestBytes = 0
	}
	if r.space.Usage().Low() {
		r.space.Hold()
	}
	r.node.Distrust()
}

// allowErasures answers the requests of those replicas whose states the group has no need of.
func (f *observations) allowErasures() {
	stable := f.r.node.Stable()
	for i, s := range f.statuses {
		if s.GetEraseRequest() != 0 && s.Applied < stable && f.r.node.InTouch(i) && f.heldSince(stable, f.requestedAt[i]) {
			f.r.sendStatus(i, &control.ReplicaStatus{MayErase: s.EraseRequest, Applied: stable})
		}
	}
}

// heldSince reports whether a majority is in touch, and has said since some time that it keeps states at an index or later.
func (f *observations) heldSince(index uint64, since time.Duration) bool {
	holders := 0
	for i, s := range f.statuses {
		if f.counted(s) >= index && s.GetEraseRequest() == 0 && f.heardAt[i] > since && (i == int(f.r.cfg.Self.Index) || f.r.node.InTouch(i)) {
			holders++
		}
	}
	return holders >= grid.Majority(len(f.statuses))
}

// adviseOnSpace answers the status of a replica that is starved or has no state.
//
// A starved replica may have applied all that there is, in memory, and its state is then not older than the stable
// index. So if a majority has space, that replica is told to stop applying, and an entry is made for it to miss.
func (f *observations) adviseOnSpace(to int, s *control.ReplicaStatus) {
	r := f.r
	if to == int(r.cfg.Self.Index) || r.state.restoring || r.disk.credit == nil || !s.Starved && s.Applied != 0 {
		return
	}
	advice := &control.SpaceAdvice{StateBytes: r.disk.storedBytes, FallBehind: s.Starved && f.short(to)}
	if advice.FallBehind {
		f.note()
	}
	r.sendStatus(to, &control.ReplicaStatus{SpaceAdvice: advice})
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
