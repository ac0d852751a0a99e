package replica

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A leader whose followers hear it stays in office, though it may have lost its links to another group, and
// with them its streams. Those run from leader to leader, so it is no help that the group's other replicas answer. When
// its leader doesn't, a follower is told to try. If that gets through to a leader, and ours still doesn't, the follower takes over.
// If none of that group answers ours, it is enough that one answers the follower: that group's leader may have to give way too.
// A follower also passes on that a group has asked it who leads: that may be all that the leader learns of the trouble.
//
// But a leader's questions wait behind its slices, and a follower's don't. So in a backlog any follower gets through sooner, and
// would be as late once it led. A leader therefore waits far longer if its link has just been shown to work: because it got through
// as a follower, or because an answer has come after all. See journal/bugs/S962-the-lead-went-round-for-late-answers.md.

const (
	// provenFor is for how many times LeastTenure such a sign counts.
	provenFor = 2
	// provenPatience multiplies DoubtTimeout for a doubt that arises in that time.
	provenPatience = 16
)

func (r *Replica) proveLink(group grid.GroupID) {
	r.provenUntil[group] = r.world.Elapsed() + provenFor*r.limits.LeastTenure.Get()
}

// A doubt is a leader's inquiry into a group's silence. An answer from that group's leader ends it, and so does news
// of another. That leader's slices and polls don't: they also come over a link that is cut the other way.
type doubt struct {
	answeredAt time.Duration
	until      time.Duration
	askedAt    time.Duration
	reachedAt  time.Duration // when a follower first got through
	throughAt  time.Duration // when one last did
	follower   int
	timed      timedSlice // outlasts the doubt
}

// A timedSlice is one that had been sent by some time, and not acknowledged.
type timedSlice struct {
	number uint64 // or 0
	at     time.Duration
}

// getsThrough reports whether a follower has lately been answered. One that was may since have failed.
func (d *doubt) getsThrough(r *Replica) bool {
	return d.throughAt != 0 && r.world.Elapsed()-d.throughAt <= r.limits.DoubtTTL.Get()
}

func (c *streamSender) endDoubt(k *link) {
	k.doubt = doubt{answeredAt: c.r.world.Elapsed(), timed: k.doubt.timed}
}

// answered takes an answer from the group's leader.
func (c *streamSender) answered(k *link) {
	// Late answers may follow each other so closely that no doubt arises between them. The sign must last for as long as they are late.
	now, timed := c.r.world.Elapsed(), &k.doubt.timed
	stillLate := now < c.r.provenUntil[k.group] && timed.number != 0 && c.r.limits.DoubtTimeout.Reached(now-timed.at-c.ackTime(k))
	if k.doubt.reachedAt != 0 || stillLate {
		c.r.proveLink(k.group)
	}
	if k.acked == k.sent {
		*timed = timedSlice{}
	} else if k.acked >= timed.number {
		*timed = timedSlice{k.sent, now}
	}
	c.endDoubt(k)
}

// doubtSelf is called at each tick at which the group owes an answer.
func (c *streamSender) doubtSelf(k *link) {
	d, now := &k.doubt, c.r.world.Elapsed()
	if k.leader.Known {
		c.r.probe(k.group, k.leader.Index)
	}
	if d.askedAt == 0 {
		// Always the same one might be a follower that can't be elected, or that hands the lead straight back.
		d.askedAt, d.follower = now, int(c.r.world.Random()%uint64(c.r.cfg.Replicas))
	}
	if !c.r.limits.DoubtAfter.Reached(now - d.askedAt) {
		return
	}
	if d.askedAt = now; !d.getsThrough(c.r) {
		d.follower = (d.follower + 1) % c.r.cfg.Replicas
	}
	if d.follower != int(c.r.cfg.Self.Index) {
		c.r.sendStatus(d.follower, &control.ReplicaStatus{Reach: new(uint32(k.group))})
	}
}

func (r *Replica) heardAsFollower(group grid.GroupID, how *control.ReplicaStatus) {
	if r.leader == nil && r.known.Known && group != r.cfg.Self.Group && group <= grid.Registry {
		if how.Reach = new(uint32(group)); how.Answered && !how.NotByLeader {
			r.proveLink(group)
		}
		if r.sendStatus(int(r.known.Index), how); how.Answered {
			r.outreached = outreached{r.known.Index, r.world.Elapsed()}
		}
	}
}

// outreached is the last leader in whose place a follower has got through to another group.
type outreached struct {
	leader uint16
	at     time.Duration
}

// avoidCutOffPredecessor is for a new leader. However slow it is, it must not hand straight back to one that has given way for a cut link.
func (r *Replica) avoidCutOffPredecessor() {
	if o := r.outreached; o.at != 0 && !r.limits.DoubtTTL.Reached(r.world.Elapsed()-o.at) {
		r.relievedAt[o.leader] = o.at
	}
}

func (r *Replica) onReach(from int, group grid.GroupID, how *control.ReplicaStatus) {
	l, now := r.leader, r.world.Elapsed()
	if l == nil {
		if r.known.Known && from == int(r.known.Index) {
			for i := range r.cfg.sizeOf(group) {
				r.probe(group, uint16(i))
			}
		}
		return
	}
	if !l.streamSender.begun || group == r.cfg.Self.Group || !l.observations.statuses[from].GetSound() {
		return
	}
	k := l.streamSender.link(group)
	if how.NotByLeader && !r.limits.DoubtTTL.Reached(now-k.hintedAt) {
		return // we get as far
	}
	if k.doubt.askedAt == 0 && !r.limits.DoubtTTL.Reached(now-k.doubt.answeredAt) {
		return
	}
	if k.doubt.until = now + r.limits.DoubtTTL.Get(); !how.Answered {
		return
	}
	if !k.doubt.getsThrough(r) {
		k.doubt.reachedAt, k.doubt.follower = now, from
	}
	k.doubt.throughAt = now
	waited := now - k.doubt.reachedAt
	if k.doubt.reachedAt < r.provenUntil[group] {
		waited /= provenPatience
	}
	if r.limits.DoubtTimeout.Reached(waited) {
		s := &l.succession
		s.reacher, s.reacherAt, s.unreached = from, now, group
		l.giveWayNow()
	}
}

// probe asks a replica of another group who leads.
func (r *Replica) probe(group grid.GroupID, index uint16) {
	r.world.Send(grid.NodeID{Group: group, Index: index}, grid.Urgent, []byte{byte(grid.FrameProbe)})
}
