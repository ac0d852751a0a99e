package replica

import (
	"cmp"
	"slices"
	"time"

	"meridian/internal/statemachine/host"
	"meridian/internal/storage/diskspace"
)

// A group with full disks leaves a slice in its stream, which is the last thing that it does before it would stop. All that is
// behind the slice waits too, on the sender's disks. If those are full as well, the two may be waiting for each other, and
// neither can tell. So a slice that has waited for a while is taken in any form that fits.

// A refusal is that of a link's next slice.
type refusal struct {
	refused   need          // zero if there is none
	least     weight        // of that slice without its calls' bodies
	refusedAt time.Duration // of the first since a slice last fitted as it was
	wasMutual bool          // the peer has refused ours at the same time, since our disks filled
}

// fit returns a slice in a form for which the disks have space, if there is one. Otherwise it is asked for again at one of the peer's polls.
func (c *streamSender) fit(k *link, slice []byte) (data []byte, fits bool) {
	if c.l.hasSpaceFor(need{diskspace.Outcome, host.KeptWeight * len(slice)}) { // whatever it holds
		c.endRefusal(k)
		return slice, true
	}
	take := func(data []byte, w weight) ([]byte, bool) {
		k.refused = need{}
		c.r.disk.taken[0] += int64(w.bytes - w.length)
		return data, true
	}
	whole := weigh(slice)
	if c.l.hasSpaceFor(whole.need) {
		c.endRefusal(k)
		return take(slice, whole)
	}
	less := host.Shed(slice) // those calls are rejected
	if len(less) > len(slice)/2 {
		less = slice
	}
	k.refusal = refusal{whole.need, weigh(less), cmp.Or(k.refusedAt, c.r.world.Elapsed()), k.wasMutual}
	switch {
	case c.fitsOverdue(k, whole, c.r.disk.streams):
		return take(slice, whole)
	case c.fitsLeast(k):
		return take(less, k.least)
	}
	return nil, false
}

func (c *streamSender) endRefusal(k *link) {
	k.refusal = refusal{wasMutual: k.wasMutual && !c.l.observations.majorityUsage().Allows(diskspace.Growth)}
}

// A weight is what a slice asks of the disks if all of its outcomes have to be kept.
type weight struct {
	need
	length int
}

func weigh(slice []byte) weight {
	rank, bytes := host.Weigh(slice)
	return weight{need{rank, bytes}, len(slice)}
}

// fitsOverdue reports whether a slice has waited long enough, and fits beside so much of our own streams. Its outcomes then
// only leave clients' calls their space. Small ones don't even do that, if the peer has been refusing ours too.
func (c *streamSender) fitsOverdue(k *link, w weight, streams int64) bool {
	n := need{min(w.rank, diskspace.SmallOutcome), w.bytes}
	if k.wasMutual = k.wasMutual || c.mutual(k, 0); k.wasMutual && w.rank == diskspace.SmallOutcome {
		n = need{diskspace.Message, w.length}
	}
	overdue := c.r.limits.SpaceTimeout.Reached(c.r.world.Elapsed()-k.refusedAt) || c.mutual(k, c.r.space.Usage().Batch())
	return overdue && c.l.hasSpaceBeside(n, streams)
}

// fitsLeast reports whether a refused slice is to be taken in its smallest form. Small outcomes are counted twice at the size of their
// records, which is far more than they take, and a group that takes nothing may never have more space. So one that still has
// half of its reserve counts them as they are in the end: their records leave clients' calls their space, and the slice itself,
// which is in the log only until the next checkpoint, has to fit beside those as any message does.
func (c *streamSender) fitsLeast(k *link) bool {
	w := k.least
	if c.fitsOverdue(k, w, 0) {
		return true
	}
	halfLeft := c.l.observations.majorityUsage().Allows(diskspace.Outcome)
	return halfLeft && w.rank == diskspace.SmallOutcome && c.r.limits.SpaceTimeout.Reached(c.r.world.Elapsed()-k.refusedAt) &&
		c.l.hasSpaceBeside(once(diskspace.SmallOutcome, w.bytes), 0) && c.l.hasSpaceBeside(once(diskspace.Message, w.bytes+w.length), 0)
}

// once returns the need of bytes that are not there twice while a checkpoint is written.
func once(rank diskspace.Rank, bytes int) need { return need{rank, (bytes + 1) / 2} }

// mutual reports whether more than so much of our own waits for a peer that takes nothing.
func (c *streamSender) mutual(k *link, least int64) bool {
	bytes := int64(k.waiting)
	for i := 0; i < len(k.slices) && bytes <= least; i++ {
		bytes += int64(len(k.slices[i].Data))
	}
	return bytes > least && c.r.cfg.Limits.Host.Stalled.Reached(c.r.world.Elapsed()-max(k.ackedAt, k.waitedAt))
}

// mayTake reports whether the slice that was last refused, if any, is worth asking for again.
func (c *streamSender) mayTake(k *link) bool {
	return c.l.hasSpaceFor(k.refused) || c.fitsLeast(k)
}

func (c *streamSender) refusing() bool {
	return slices.ContainsFunc(c.all, func(k *link) bool { return k.refused != need{} })
}
