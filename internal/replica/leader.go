package replica

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
	"meridian/internal/replica/pacing"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/stream"
	"meridian/internal/tracing/timeline"
)

// A leader is a replica's extra duties for one term. It belongs to the control lane.
type leader struct {
	r            *Replica
	since        time.Duration
	first        uint64 // the log's last index when the term began
	released     uint64 // the last entry whose output it has sent
	streamSender streamSender
	observations observations
	times        proposalTimes
	reads        reads
	freezes      freezes
	sharer       sharer
	strain       strain
	answerHold   *answerHold // of the last backup that has asked for one, or nil

	succession succession

	queue       inputQueue
	proposer    proposer
	unblockedAt time.Duration // see blocked
}

func newLeader(r *Replica) *leader {
	l := &leader{r: r, since: r.world.Elapsed(), first: r.log.Last()}
	l.unblockedAt, l.succession = l.since, succession{verifiedAt: l.since, hadRoomAt: l.since}
	l.succession.idleAt[r.cfg.Self.Index] = l.since
	l.streamSender = streamSender{l: l, r: r}
	l.sharer.governor = budget.NewGovernor(&r.cfg.Limits.Budget, l.since)
	l.observations = newObservations(r)
	l.proposer = proposer{l: l, r: r, halted: r.switchover.logIsHalted(), wake: grid.Never, pacer: pacing.New(r.limits)}
	return l
}

// begin takes the streams as the machine has them, and the overtime that earlier leaders have failed to log.
func (l *leader) begin(index uint64, streams []stream.Update, overtime []*control.Overtime) {
	l.whenVerified(index, func() { l.streamSender.begin(streams) })
	l.r.release()
	l.r.readBack(min(index, l.r.state.applied))
	l.proposer.wake, l.proposer.overtime = 0, append(l.proposer.overtime, overtime...)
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
	own := l.age(out)
	l.whenVerified(index, func() {
		l.r.cfg.Timeline.Add(timeline.Span{Kind: timeline.Verified, Entry: index})
		l.timeEntry(index, out, own)
		for _, f := range out.Frames { // first, since there are far fewer gateways than groups
			if f.Gateway != grid.AnyGateway || l.mayOffer(index) {
				l.tellClients(len(f.Data), func() { l.r.sendToGateway(f.Gateway, f.Data) })
			}
		}
		l.released = max(l.released, index)
		l.streamSender.update(index, out.Streams)
		l.streamSender.askForMissed()
	})
}

// caughtUp reports whether the entries of earlier terms have been applied and verified. Until then it isn't known
// which slices the log holds.
func (l *leader) caughtUp() bool { return l.r.state.verification.verified.index >= l.first }

func (l *leader) tick() {
	r := l.r
	l.streamSender.tick()
	l.observations.review()
	l.reviewFreezes()
	l.reviewShare()
	l.reviewStrain()
	l.observations.allowErasures()
	l.observations.noteLeastLarge()
	l.proposer.tick()
	if l.blocked() {
		r.cfg.Log.Warn("stepping down, because there is no disk space for an entry that keeps out all others")
		r.cfg.Event("entry taken back for lack of disk space")
		r.node.StepDown()
	} else {
		l.reviewLead()
	}
}
