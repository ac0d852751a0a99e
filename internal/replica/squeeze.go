package replica

import (
	"cmp"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/storage/diskspace"
)

// A peer's state is that of one index, so all later entries must be on some disk until it has landed. A replica that has been
// erased for lack of space may have little room for them. So it takes entries only while they leave room for the rest of the
// state, its peers keep the others as they do for any laggard, and the leader makes no more than fit in those two
// places. That can delay calls, so it lasts only while the state is really coming.

// A squeeze is such a catch-up. It belongs to the control lane.
type squeeze struct {
	on      bool
	after   uint64        // the state will be of this index or later
	room    int64         // that the disk had beside the state, when it began
	speed   float64       // in bytes a second, of the last try that ran out of space; or 0
	seen    int64         // of the bytes that have ever been fetched
	gotOnAt time.Duration // when those last grew, or it began
}

func (r *Replica) beginSqueeze(room int64) {
	q := &r.disk.squeeze
	q.on, q.after, q.room, q.gotOnAt = true, r.node.Commit(), room, r.world.Elapsed()
}

// squeezed reports whether one is getting on, or has just ended and the log is being replayed.
func (r *Replica) squeezed() bool {
	q := &r.disk.squeeze
	if r.node.Trusted() {
		*q = squeeze{}
	}
	if !q.on || r.state.erased {
		return false
	}
	if fetched, _ := r.puller.CatchUpProgress(); fetched != q.seen {
		q.seen, q.gotOnAt = fetched, r.world.Elapsed()
	}
	return !r.limits.SpaceTimeout.Reached(r.world.Elapsed() - q.gotOnAt)
}

// logCrowdsState reports whether more entries might leave no space for the rest of the state. The leader's figure for
// that is a lower bound, hence the eighth.
func (r *Replica) logCrowdsState(usage diskspace.Usage) bool {
	if !r.state.restoring || !r.squeezed() {
		return false
	}
	usage.Available -= usage.Batch()
	return usage.SpareForState(diskspace.CatchUp) < r.disk.largestBytes/8*9-r.landedBytes()
}

// landedBytes returns how much of the present catch-up is on the disk at least.
func (r *Replica) landedBytes() int64 {
	fetched, _ := r.puller.CatchUpProgress()
	return max(0, fetched-r.disk.fetchedBytes-int64(r.storeOptions().IngestBytes))
}

// tellSqueeze returns what the leader needs to know of it, or nil.
func (r *Replica) tellSqueeze() *control.Squeeze {
	if !r.squeezed() {
		return nil
	}
	q := &r.disk.squeeze
	return &control.Squeeze{RoomBytes: q.room, Seconds: float64(r.disk.largestBytes) / cmp.Or(q.speed, float64(r.cfg.CopyBytesPerSecond), guessedSpeed)}
}

// logRate returns the bytes a second by which the log may grow, or 0 for any. Half of the room is slack, and so is a
// second. A catch-up that would need the log to all but stop gets no help: its disk is too small.
func (f *observations) logRate() (slowest float64) {
	r := f.r
	for i, s := range f.statuses {
		if q := s.GetSqueeze(); q != nil && !r.limits.SpaceTimeout.Reached(r.world.Elapsed()-f.heardAt[i]) {
			rate := float64(q.RoomBytes+r.keptLogBytes()) / 2 / (q.Seconds + 1)
			if rate >= float64(r.space.Usage().Batch()/slowestLogShare) && (slowest == 0 || rate < slowest) {
				slowest = rate
			}
		}
	}
	return slowest
}

// slowestLogShare is the part of a Batch by which the log may always grow in a second: 2 MiB with the usual reserve.
const slowestLogShare = 32

// guessedSpeed is that of a catch-up which has yet to be timed, in bytes a second.
const guessedSpeed = 160 << 20
