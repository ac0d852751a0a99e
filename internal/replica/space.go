package replica

import (
	"meridian/internal/protocol/control"
	"meridian/internal/storage/diskspace"
)

// What a replica does about its disk's space. Package diskspace has the ranks.
//
// Each replica works out a credit: the total of the services' writes at which its disk would be full. The leader
// logs the credit of a majority (credit.go), and the state machine holds the services to it. A minority that has less
// falls behind without holding up its group, and then frees its own disk (erase.go).

// diskState belongs to the control lane.
type diskState struct {
	measuring   bool
	credit      *control.DiskCredit // nil while there is no state machine
	reported    *control.DiskCredit // the last that the leader was told
	storedBytes int64               // by the group's services, when this replica last had a state
	waiting     int64               // see applier.waitingBytes
	streams     int64               // of those, in the streams to other groups
	taken       [2]int64            // of slices, as the leader: since the last measurement, and in the time before
	leastLarge  int64               // see noteLeastLarge; 0 until we have led
	starved     bool                // a checkpoint is waiting for space
	squeeze     squeeze
	erasure
}

// measureDisk renews the credit. It counts the writes first and the space second, so that a checkpoint which
// lands in between is counted twice rather than not at all.
func (r *Replica) measureDisk() {
	if r.disk.measuring {
		return
	}
	r.disk.measuring = true
	a := r.applier
	a.lane.Do(func() {
		written, unsaved, known := a.countWrites()
		starved, waiting, streams, stored := a.starved || a.crowded(), a.waitingBytes(), int64(0), int64(0)
		if a.machine != nil {
			bytes, _ := a.machine.UnsavedStreams()
			streams = int64(bytes)
		}
		if a.host != nil {
			stored = a.host.StoredBytes()
		}
		recutAt := uint64(0)
		if a.starved && a.drainedSinceCut() {
			recutAt = a.machine.Index()
		}
		r.task.Do(func() {
			r.store.FreeLeftovers()
			next, borrowed, pinned := r.store.CompactionSpace()
			r.space.ExpectCompaction(next + waiting)
			usage := r.space.Measure()
			r.store.RetryCompactions()
			if usage.Low() || pinned > stored+usage.Batch() {
				r.server.Lane.Do(func() { r.server.UnpinIdle(&r.limits.SpaceTimeout) })
			}
			var credit *control.DiskCredit
			if available := usage.Available + borrowed - unsaved; known {
				if r.store.Piled() { // each call leaves a record, and so each checkpoint another table
					available = min(available, usage.Only(diskspace.Checkpoint))
				}
				credit = &control.DiskCredit{Limit: written + available, Available: available, Reserve: usage.Reserve, Compaction: usage.Compaction}
			}
			r.control.Do(func() {
				if r.disk.measuring, r.disk.credit, r.disk.starved = false, credit, starved; known {
					r.disk.storedBytes = stored
				}
				r.disk.waiting, r.disk.streams, r.disk.taken = waiting, streams, [2]int64{0, r.disk.taken[0]}
				r.cutAgain(recutAt)
				r.onDiskMeasured(usage)
			})
		})
	})
}

// countWrites returns the total of the services' writes, and how much has yet to reach the disk. If space is
// low, it also frees what it can.
func (a *applier) countWrites() (written, unsaved int64, known bool) {
	if a.claimSpace(); a.machine == nil {
		return 0, 0, false
	}
	if a.r.space.Usage().Low() {
		if a.r.store.ReleaseTables(); a.r.store.Dropping() || a.drainedSinceCut() && a.waitingBytes() < a.r.space.Usage().Batch()/2 {
			a.needed = max(a.needed, a.machine.Index())
			a.maybeCheckpoint()
		}
	}
	if _, once := a.machine.UnsavedStreams(); once > 0 {
		a.maybeCheckpoint() // an idle group has no entry that would
	} else {
		a.streamsShortAt = a.r.world.Elapsed()
	}
	return a.totalWritten(), int64(a.r.store.Dirty()) + a.writingBytes, true
}

// drainedSinceCut reports whether the last checkpoint holds many messages that their groups have since taken.
func (a *applier) drainedSinceCut() bool {
	return a.machine != nil && a.cutStreams-int64(a.machine.StreamBytes()) > a.r.space.Usage().Batch()/2
}

// cutAgain gives up a checkpoint that doesn't fit, for a smaller one as of an index or later. A cut can't shrink, so the
// log is run again without it.
func (r *Replica) cutAgain(index uint64) {
	if index != 0 && index <= r.state.verification.verified.index && r.fit() && !r.spaceAdvice().GetFallBehind() {
		r.cfg.Event("checkpoint cut again")
		r.recovery.rerun("its checkpoint has no space for messages that have been delivered since")
	}
}

// claimSpace keeps other programs from the space of a long backlog, until that is written. Its calls can't be shed, since
// their group may have taken them, and the reserve may be too small for them. It comes before the entry that has sent
// them is reported, so a majority has the space by the time that anyone hears of them.
func (a *applier) claimSpace() {
	bytes, batch := int64(0), a.r.space.Usage().Batch()
	if a.machine != nil {
		_, once := a.machine.UnsavedStreams()
		if unwritten := int64(once) + a.writingPieces; unwritten > batch {
			bytes = (tableBytes(unwritten)/batch + 1) * batch
		}
	}
	more := bytes > a.claimed
	a.claimed = bytes
	if a.r.space.Claim(bytes); more && a.r.space.Measure().Low() {
		a.r.control.Do(a.r.measureDisk) // the disk has filled, and the group must know before it sends more
	}
}

// tableBytes returns what pairs of some size take in a table.
func tableBytes(pairs int64) int64 { return pairs / 8 * 9 }

// waitingBytes returns the size of the messages that wait, and that the next checkpoint has to write beside any last copy.
func (a *applier) waitingBytes() (bytes int64) {
	if a.machine == nil {
		return 0
	} else if a.host != nil {
		bytes = a.host.WaitingBytes()
	}
	streams, _ := a.machine.UnsavedStreams()
	return bytes + int64(streams)
}

// crowded reports whether those messages alone keep a checkpoint from fitting, as when they were there before the disk
// filled. One that is cut can never shrink, so it is better cut once some of them have gone. But that
// takes entries, so when the log is about to wait for it, it is cut all the same.
func (a *applier) crowded() bool {
	usage := a.r.space.Usage()
	if a.machine == nil || a.writing || a.machine.Index() == a.saved || !usage.Allows(diskspace.LogBacklog) {
		return false
	}
	spare, waiting := usage.Spare(diskspace.Checkpoint)-int64(a.r.store.Dirty()), a.waitingBytes()
	return waiting > usage.Batch() && spare > 0 && tableBytes(waiting) > spare-usage.Batch()
}

func (r *Replica) onDiskMeasured(usage diskspace.Usage) {
	r.reviewErasure(usage)
	r.truncateLog()
	if r.state.erased || r.state.restoring && r.disk.squeeze.on || !usage.Allows(diskspace.ClientCall) {
		r.log.KeepSpareBytes(0) // a state or a call needs the space more, and nothing else is left to free
	} else {
		r.log.KeepSpareBytes(2 * usage.Batch()) // what the log goes round in, so that it need not take space again
	}
	if !r.space.Unclaimed().Allows(diskspace.Write) && r.logBacklog() > usage.Batch()/2 {
		r.applier.needCheckpoint(r.state.checkpoint + 1)
	}
	// The log's last entries are freed only once another follows them, and a group that refuses slices may have no other cause for one.
	if base, _ := r.log.Base(); r.leader != nil && r.leader.streamSender.refusing() && r.state.checkpoint == r.log.Last() && r.log.Bytes(base) > usage.Batch() {
		r.leader.proposer.wake = 0
	}
	if differs(r.disk.credit, r.disk.reported) {
		r.sendOwnStatus()
	}
	r.settle()
}

// differs reports whether a credit is worth passing on. The nearer the disk is to refusing anything, the
// smaller the change that is.
func differs(credit, old *control.DiskCredit) bool {
	if credit == nil || old == nil {
		return credit != nil
	}
	usage := usageOf(credit)
	grain := max(usage.Spare(diskspace.Growth)/8, usage.Batch()/4)
	full, grown := credit.Limit-old.Limit, growthLimit(credit)-growthLimit(old)
	return max(full, -full, grown, -grown) > grain
}

func usageOf(c *control.DiskCredit) diskspace.Usage {
	return diskspace.Usage{Available: c.Available, Reserve: c.Reserve, Compaction: c.Compaction}
}

// growthLimit returns the total of the services' writes at which they may no longer grow.
func growthLimit(c *control.DiskCredit) int64 {
	return c.Limit - c.Available + usageOf(c).Spare(diskspace.Growth)
}

// logCovered returns the index up to which neither this replica nor its group needs the log to rebuild a state.
func (r *Replica) logCovered() uint64 {
	if r.state.erased {
		return r.node.Stable()
	} else if r.state.restoring && r.disk.squeeze.on {
		return min(r.disk.squeeze.after, r.node.Stable())
	}
	return min(r.state.checkpoint, r.node.Stable())
}

// logBacklog returns the size of the entries that are committed, and that the log must keep for now.
func (r *Replica) logBacklog() int64 {
	return r.log.Bytes(r.logCovered()) - r.log.Bytes(r.node.Commit())
}

// awaitedBacklog is logBacklog, less what only a further entry can free. An index is stable only once a later entry says that it is
// verified, so that entry must not wait for it. Likewise a laggard's checkpoint may be verified only by the next entries, since
// peers forget their hashes. It takes those only as fast as it applies them.
func (r *Replica) awaitedBacklog() int64 {
	if g := &r.state.verification; g.cut != 0 && g.stalled() && r.leader == nil && r.log.Last() <= r.state.applied {
		return 0
	}
	if r.state.erased || r.state.restoring || r.node.Stable() < r.state.verification.logged {
		return r.logBacklog()
	}
	return r.log.Bytes(r.state.checkpoint) - r.log.Bytes(r.node.Commit())
}

// logFull reports whether new entries must wait for a checkpoint, which needs the space that they would take.
// Entries that aren't committed don't count as a backlog: it may take a further entry to commit them. The space that
// even a checkpoint must leave is for the last entries that were taken, for votes, and for the store's manifest.
func (r *Replica) logFull(bytes int) bool {
	usage, unflushed := r.space.Usage(), r.log.Bytes(r.log.Flushed())
	// Another program may take all but the reserve at any moment, so no more than half of that is on its way.
	if r.tooLargeForLog(bytes) || unflushed > 0 && unflushed+int64(bytes) > usage.Reserve/2 {
		return true
	}
	usage.Available -= unflushed
	return !usage.Allows(diskspace.Checkpoint) || r.space.Unclaimed().Spare(diskspace.LogBacklog) < unflushed && r.awaitedBacklog() > usage.Batch() || r.logCrowdsState(usage)
}

// tooLargeForLog reports whether entries are more than the disk can take.
func (r *Replica) tooLargeForLog(bytes int) bool {
	usage := r.space.Usage()
	if usage.Available -= r.log.Bytes(r.log.Flushed()); r.state.erased {
		return int64(bytes) > usage.LastEntries()
	}
	return int64(bytes) > usage.Entries()
}

// keptLogBytes returns how long the log may be for the sake of replicas that lag.
func (r *Replica) keptLogBytes() int64 {
	if r.state.erased || r.state.restoring && r.disk.squeeze.on {
		return 0
	}
	usage := r.space.Usage()
	base, _ := r.log.Base()
	return min(r.cfg.KeepLogBytes, max(r.log.Bytes(base)+usage.Spare(diskspace.KeptLog), usage.Batch()))
}

// SpaceRemedy is what an operator can do for a replica that waits for disk space.
const SpaceRemedy = "free or add space on its machine, or replace it"

// diskWait says what an operator should know of this replica's disk, if anything.
func (r *Replica) diskWait() string {
	remedy := SpaceRemedy
	if r.space.FewInodes() {
		remedy = "its file system has too few inodes left, so remove files from it, or replace the replica"
	}
	switch usage := r.space.Usage(); {
	case r.disk.starved || !usage.Allows(diskspace.Checkpoint) || r.state.erased:
		return "disk space, without which it can't keep up: " + remedy
	case r.disk.credit != nil && !usageOf(r.disk.credit).Allows(diskspace.Growth):
		return "disk space, of which it has too little for services to grow: " + remedy
	}
	return ""
}
