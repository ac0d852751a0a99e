package replica

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/pacing"
	"meridian/internal/replica/transfer"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/stream"
	"meridian/internal/storage/diskspace"
	"meridian/internal/tracing/timeline"
)

// A leader is a replica's extra duties for one term. It belongs to the control lane.
type leader struct {
	r            *Replica
	since        time.Duration
	first        uint64 // the log's last index when the term began
	said         uint64 // the last index that an entry of ours has called verified
	halted       bool   // the log has a halt entry, so no other may be proposed
	streamSender streamSender
	observations observations
	times        proposalTimes
	reads        reads
	waits        transfer.Waits

	succession succession

	batches         []machine.Inputs // each for one entry
	queuedBytes     int
	callBytes       []int     // of clients' calls, in each batch
	queuedCallBytes int       // in all
	wake            grid.Time // when the machine wants an entry
	backlogged      bool      // the machine has calls waiting
	urgent          bool      // some input is a request, or a move's message, and gets no gap
	pacer           pacing.Pacer
	proposedBytes   int
	timerAt         time.Duration

	budget       budget
	replayCost   time.Duration       // of the entries that we have applied, and that is not yet in the log
	overtime     []*control.Overtime // likewise
	storeBehind  bool
	handedOverAt time.Duration
	unblockedAt  time.Duration // see blocked
}

func newLeader(r *Replica) *leader {
	l := &leader{r: r, since: r.world.Elapsed(), first: r.log.Last(), wake: grid.Never, pacer: pacing.New(r.limits)}
	l.unblockedAt, l.succession.idleAt[r.cfg.Self.Index] = l.since, l.since
	l.streamSender = streamSender{l: l, r: r}
	l.waits.Limits = &r.cfg.Limits.Transfer
	l.observations = newObservations(r)
	l.halted = r.switchover.logIsHalted()
	return l
}

// begin takes the streams as the machine has them, and the overtime that earlier leaders have failed to log.
func (l *leader) begin(index uint64, streams []stream.Update, overtime []*control.Overtime) {
	l.whenVerified(index, func() { l.streamSender.begin(streams) })
	l.r.release()
	l.r.readBack(min(index, l.r.state.applied))
	l.wake, l.overtime = 0, append(l.overtime, overtime...)
}

// whenVerified is the one door by which the results of a leader's entries leave it.
func (l *leader) whenVerified(index uint64, send func()) {
	l.r.hold(index, func() {
		if l.r.leader == l {
			send()
			l.reads.settle(index)
		}
	})
}

func (l *leader) onOutput(index uint64, out *machine.Output) {
	if out == nil {
		return
	}
	l.wake = out.Wake
	l.backlogged = out.Wake <= out.Now
	l.budget.entries++
	l.budget.spent = l.budget.spent || l.backlogged
	l.whenVerified(index, func() {
		l.r.cfg.Timeline.Add(timeline.Span{Kind: timeline.Verified, Entry: index})
		l.waits.Add(l.r.world.Elapsed(), max(0, l.observations.steady.now().Sub(out.Now)), out.Wake <= out.Now, l.r.state.tasks.Moving)
		l.streamSender.update(index, out.Streams)
		l.streamSender.askForMissed()
		for _, f := range out.Frames {
			l.r.sendToGateway(f.Gateway, f.Data)
		}
	})
}

// add queues an input of about this size, and reports false if there is no room.
func (l *leader) add(size int, encode func(machine.Inputs) machine.Inputs) bool {
	if l.r.limits.MaxQueuedBytes.Reached(l.queuedBytes) || l.wouldBlock(size) {
		return false
	}
	l.enqueue(size, encode)
	return true
}

// wouldBlock reports whether an input is too large for what is left of our disk, or of a majority's. It would keep out all
// behind it, and with them whatever is to free space.
func (l *leader) wouldBlock(size int) bool {
	if l.r.tooLargeForLog(size) {
		return true
	}
	return l.r.large(int64(size)) && l.observations.credit != nil && int64(size) > l.observations.majorityUsage().Entries()
}

// wouldCrowd reports whether large calls, with those ahead of them, might leave our disk or a majority's no space for any other
// call. The figures may not show the latest entries yet, so all since the checkpoint count.
func (l *leader) wouldCrowd(size int) bool {
	r, usage := l.r, l.r.space.Usage()
	if int64(size) <= usage.Batch()/4 {
		return false
	} else if l.observations.credit != nil {
		usage.Available = min(usage.Available, l.observations.available)
	}
	return usage.Spare(diskspace.ClientCall) < r.log.Bytes(r.state.checkpoint)+int64(l.queuedBytes+size)
}

// wouldFlood reports whether more calls would be on their way than a majority has space for. Even those that are then refused pass through
// the logs, and no log can be cut until a later entry says that they are verified. One entry's worth is always let in.
func (l *leader) wouldFlood(size int) bool {
	majority := l.observations.majorityUsage()
	bytes := l.r.log.Bytes(l.r.state.agreement.verified.index) + int64(l.queuedBytes+size)
	return l.observations.credit != nil && l.caughtUp() && bytes > max(majority.Batch()/4, majority.Spare(diskspace.ClientCall))
}

// fillsEntry reports whether a batch of this size is too large. On a small disk, that is what the log can't always take.
func (l *leader) fillsEntry(size int) bool {
	return l.r.limits.EntryBytes.Exceeded(size) || int64(size) > l.r.space.Usage().Batch()/4
}

func (l *leader) enqueue(size int, encode func(machine.Inputs) machine.Inputs) {
	if l.queuedBytes > 0 || l.r.log.Last() > l.r.node.Commit() {
		l.pacer.Crowded(l.r.world.Elapsed())
	}
	if n := len(l.batches); n == 0 || len(l.batches[n-1]) > 0 && l.fillsEntry(len(l.batches[n-1])+size) {
		l.batches, l.callBytes = append(l.batches, nil), append(l.callBytes, 0)
	}
	last := &l.batches[len(l.batches)-1]
	before := len(*last)
	*last = encode(*last)
	l.queuedBytes += len(*last) - before
	if before == 0 && len(*last) > 0 {
		l.recordBatch()
	}
}

// caughtUp reports whether the entries of earlier terms have been applied and verified. Until then it isn't known
// which slices the log holds.
func (l *leader) caughtUp() bool { return l.r.state.agreement.verified.index >= l.first }

// hasSpareRoom reports whether the queue has enough room to be worth asking a peer for a window of slices.
func (l *leader) hasSpareRoom() bool { return l.queuedBytes <= l.r.limits.MaxQueuedBytes.Get()*3/4 }

// onCalls queues a frame of clients' calls. Clients may fill half of the room, so that they can't crowd out the
// streams. They have that half whatever the streams hold: after an outage, those keep the queue full for seconds.
func (l *leader) onCalls(gateway uint16, calls []byte) {
	if l.r.limits.MaxQueuedBytes.Reached(2*l.queuedCallBytes) || l.wouldBlock(len(calls)) || l.wouldCrowd(len(calls)) || l.wouldFlood(len(calls)) {
		if calls = l.refuseCalls(gateway, calls); len(calls) == 0 {
			return
		}
	}
	if len(l.batches) > 1 && !l.r.limits.SmallCallBytes.Exceeded(len(calls)) && !l.fillsEntry(l.callBytes[0]+1) {
		// A few small calls ride in the next entry. Their services put them in order with any that they pass.
		before := len(l.batches[0])
		l.batches[0] = l.batches[0].Calls(calls)
		l.queuedBytes += len(l.batches[0]) - before
		l.callBytes[0] += len(calls)
	} else {
		l.enqueue(len(calls), func(in machine.Inputs) machine.Inputs { return in.Calls(calls) })
		l.callBytes[len(l.callBytes)-1] += len(calls)
	}
	l.queuedCallBytes += len(calls)
}

// refuseCalls tells a gateway that calls had no room. It then sends them again as fast as others are answered,
// where it would take seconds to notice that they had been dropped. Small calls may fill another quarter of the
// room, so that a few senders of large ones don't keep everyone out: it returns those.
func (l *leader) refuseCalls(gateway uint16, calls []byte) (small []byte) {
	l.r.cfg.Event("no room for clients' calls")
	hasRoom := l.queuedCallBytes < l.r.limits.MaxQueuedBytes.Get()*3/4 && !l.wouldFlood(0)
	frame := []byte{byte(grid.FrameAnswers)}
	for r := wire.Read(calls); r.More(); {
		var c grid.ClientCall
		if call := r.Bytes(); hasRoom && !l.r.limits.SmallCallBytes.Exceeded(len(call)) {
			small = wire.Bytes(small, call)
		} else if c.Decode(call) == nil {
			refusal := grid.Answer{Service: c.To, Session: c.Session, Number: c.Number, Status: grid.Busy, Attempt: c.Attempt}
			frame = refusal.Append(frame)
		}
	}
	if len(frame) > 1 {
		l.r.sendToGateway(gateway, frame)
	}
	return small
}

func (l *leader) onSubmit(gateway uint16, content []byte) {
	// Gateways refuse a larger command. Its entry might not fit a frame to the followers, and would end the log for good.
	if id, body, err := grid.DecodeExchange(content); err == nil && len(body) <= grid.MaxFrameBytes/2 {
		l.urgent = true
		l.add(len(body), func(in machine.Inputs) machine.Inputs {
			return in.Request(machine.Request{Gateway: gateway, ID: id, Body: body})
		})
	}
}

// propose makes an entry if one is due and there is room for it, and reports whether it did.
func (l *leader) propose() bool {
	r := l.r
	if l.halted {
		return false
	} else if l.halted = r.switchover.proposeHalt(); l.halted {
		return true
	}
	now, last, commit := r.world.Elapsed(), r.log.Last(), r.node.Commit()
	l.pacer.Committed(now, commit)
	l.recordProgress(last, commit)
	var batch machine.Inputs
	if len(l.batches) > 0 {
		batch = l.batches[0]
	}
	if !l.knowsTime() || l.obstacle(last, commit) != 0 || r.logFull(len(batch)) || l.wouldBlock(len(batch)) || l.observations.creditInDoubt {
		return false
	}
	at, due := l.due(now, last)
	if !due {
		return false
	}
	hurried := l.urgent || l.observations.news != nil || len(l.batches) > 1 || l.backlogged
	at = max(at, l.pacer.ProposedAt()+l.pacer.Gap(now, hurried, last > commit))
	if rate := l.observations.logRate(); rate > 0 {
		at = max(at, l.pacer.ProposedAt()+time.Duration(float64(l.proposedBytes)/rate*float64(time.Second)))
	}
	if at > now {
		l.wakeAt(at)
		return false
	}
	stamp, observations := l.stamp(l.gatherObservations())
	if !r.node.Propose(r.build.Entry(stamp, observations, l.streamSender.acks(), batch)) {
		return false // leadership is being handed over
	}
	if observations.GetWall() != 0 {
		l.observations.wall.noteLogged(l.wallOffset())
	}
	if observations.GetReplayMicros() > 0 {
		l.replayCost = 0
	}
	l.overtime, l.said = nil, observations.VerifiedIndex
	l.observations.proposed()
	l.streamSender.acksProposed()
	l.recordProposal(last+1, len(batch))
	l.dequeue(batch)
	l.streamSender.askForMissed()
	l.pacer.Proposed(now, last+1)
	l.proposedBytes, l.urgent = len(batch), false
	return true
}

// obstacle says what another entry has to wait for, or returns 0 if the log and the machines are near enough
// to the last one.
func (l *leader) obstacle(last, commit uint64) timeline.Kind {
	// Followers report at each audited index, so they may have applied up to the next without our knowing.
	followed := l.observations.majorityApplied + l.r.cfg.Limits.Machine.AuditEntries.Get()
	unverified := last - min(last, l.r.state.agreement.verified.index)
	switch {
	case l.r.limits.MaxUncommitted.Reached(l.pacer.Overdue(last - commit)):
		return timeline.AwaitCommit
	case l.r.limits.MaxUnapplied.Reached(l.r.state.runnable(commit)):
		return timeline.AwaitApply
	case l.r.limits.MaxFollowerLag.Exceeded(commit - min(commit, followed)),
		l.r.limits.MaxUnverified.Reached(l.pacer.Overdue(unverified)), unverified+1 >= l.r.limits.KeptTraces.Get():
		return timeline.AwaitFollowers
	}
	return 0
}

// dequeue drops the first batch, which has been proposed. If it is the only one, its buffer is kept.
func (l *leader) dequeue(batch machine.Inputs) {
	if len(l.batches) == 0 {
		return
	}
	l.queuedBytes, l.queuedCallBytes = l.queuedBytes-len(batch), l.queuedCallBytes-l.callBytes[0]
	if len(l.batches) == 1 && cap(batch) <= l.r.limits.EntryBytes.Get() {
		l.batches[0], l.callBytes[0] = batch[:0], 0
	} else {
		l.batches[0] = nil
		l.batches, l.callBytes = l.batches[1:], l.callBytes[1:]
	}
}

// due says when the next entry is wanted, if at all.
func (l *leader) due(now time.Duration, last uint64) (at time.Duration, due bool) {
	if l.queuedBytes > 0 || l.reads.needEntry(last) || l.observations.news != nil || l.owesWord() || l.r.cfg.Limits.Clock.MaxDrift.Exceeded(l.wallChange()) {
		return now, true
	}
	at, due = l.streamSender.acksDue, len(l.streamSender.unlogged) > 0
	if l.wake == grid.Never {
		return at, due
	}
	// The wish for an entry is stale while one is on its way, unless the machine has a backlog: then the
	// next entry should be ready by the time it has finished this one.
	wait := l.wake.Sub(l.observations.steady.now())
	if last > l.r.state.executed && (wait > 0 || last > l.r.state.executed+l.r.state.runnable(l.r.node.Commit())) {
		return at, due
	}
	if wakeAt := now + min(max(wait, 0), time.Hour); !due || wakeAt < at {
		at = wakeAt
	}
	return at, true
}

// owesWord reports whether a takeover can't become stable until an entry says that it is verified.
func (l *leader) owesWord() bool {
	g := &l.r.state.agreement
	return slices.ContainsFunc(l.r.state.tasks.Reached, func(index uint64) bool { return l.said < index && index <= g.verified.index })
}

// wakeAt has the replica settle at a time that its tick would miss.
func (l *leader) wakeAt(at time.Duration) {
	now := l.r.world.Elapsed()
	if at-now > l.r.tickInterval() || l.timerAt > now && l.timerAt <= at {
		return
	}
	l.timerAt = at
	l.r.control.After(at-now, l.r.settle)
}

// replaySteps is in about how many steps the log counts up to ReplayTime. Most entries then need no figure.
const replaySteps = 64

func (l *leader) gatherObservations() *control.Observations {
	f := l.observations.news
	if f == nil {
		f = new(control.Observations)
	}
	verified := l.r.state.agreement.verified
	f.VerifiedIndex, f.VerifiedTrace = verified.index, verified.trace
	if reach := l.r.state.tasks.Reach; len(reach) > 0 {
		f.Reachable, f.RoundTripMicros = l.streamSender.reachable(reach), uint32(l.r.longestRoundTrip(reach).Microseconds())
	}
	if l.budget.work > l.r.cfg.Limits.Host.DefaultWork.Get() {
		f.WorkMicros = uint32(l.budget.work.Microseconds())
	}
	if tasks := &l.r.state.tasks; len(tasks.Offers)+len(tasks.Copies) > 0 || tasks.Moving {
		f.Strain = l.waits.Strain()
	}
	if l.storeBehind {
		f.StoreBehind = true
	}
	f.Cut = l.streamSender.cut
	f.NoGateway = !l.r.hearsGateway()
	if len(l.overtime) > 0 {
		f.Overtime = l.overtime
	}
	if l.replayCost >= l.r.limits.ReplayTime.Get()/replaySteps {
		f.ReplayMicros = uint32(min(l.replayCost, time.Hour).Microseconds())
	}
	return f
}

func (l *leader) tick() {
	r := l.r
	l.streamSender.tick()
	l.observations.review()
	l.observations.allowErasures()
	l.observations.noteLeastLarge()
	l.observations.askAround()
	l.pacer.Observe(r.node.MajorityRoundTrip(), l.budget.busyShare(r.world.Elapsed()))
	l.budget.adjust(r.world.Elapsed(), l.pacer.CommitTime(), r.cfg.Limits)
	faster, slow := l.fasterSuccessor()
	if l.blocked() {
		r.cfg.Log.Warn("stepping down, because there is no disk space for an entry that keeps out all others")
		r.cfg.Event("entry taken back for lack of disk space")
		r.node.StepDown()
	} else if !r.fit() || r.leaving || l.observations.short(int(r.cfg.Self.Index)) {
		l.handOver()
	} else if slow {
		l.handOverTo(faster)
	} else if holder, ok := l.observations.copyHolder(); ok {
		l.handOverTo(holder)
	} else if copier, ok := l.observations.otherCopier(); ok {
		l.handOverTo(copier)
	} else if successor, ok := l.observations.reachesMoreSpace(); ok {
		r.cfg.Log.Warn("this leader can't reach a majority with disk space, and a follower can", "follower", successor)
		r.relievedAt[successor] = r.world.Elapsed()
		l.handOverTo(successor)
	} else if preferred, ok := l.preferredSuccessor(); ok {
		r.cfg.Event("lead returned to its zone")
		l.handOverTo(preferred)
	}
}

// handOver asks the replica that has applied most to lead instead.
func (l *leader) handOver() {
	if successor, ok := l.observations.bestFollower(); ok {
		l.handOverTo(successor)
	}
}

func (l *leader) handOverTo(successor int) {
	if now := l.r.world.Elapsed(); l.handedOverAt == 0 || l.r.limits.HandOverInterval.Reached(now-l.handedOverAt) {
		l.r.cfg.Event("leadership handed over")
		l.handedOverAt = now
		l.r.node.HandOver(successor)
	}
}
