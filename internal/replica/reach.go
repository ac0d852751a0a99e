package replica

import (
	"time"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
)

// A leader whose followers hear it stays in office, though it may have lost its links to another group, and
// with them its streams. So when no replica of a group answers, it has a follower try. If the follower gets
// through, and the leader still doesn't, the fault is the leader's and the follower takes over. A follower
// also passes on that a group has asked it who leads: that may be all that the leader learns of the trouble.

// A doubt is a leader's inquiry into a group's silence. Any word from that group ends it.
type doubt struct {
	answeredAt time.Duration // by any of its replicas
	until      time.Duration
	askedAt    time.Duration
	reachedAt  time.Duration // when a follower first got through
	follower   int
}

// doubtSelf is called at each tick at which the group owes an answer.
func (c *courier) doubtSelf(k *link) {
	d, now := &k.doubt, c.r.world.Elapsed()
	if d.askedAt == 0 {
		d.askedAt = now
	}
	if !c.r.limits.DoubtAfter.Reached(now - d.askedAt) {
		return
	}
	if d.askedAt = now; d.reachedAt == 0 {
		d.follower = (d.follower + 1) % c.r.cfg.Replicas
	}
	if d.follower != int(c.r.cfg.Self.Index) {
		c.r.sendStanding(d.follower, &control.Standing{Reach: new(uint32(k.group))})
	}
}

func (r *Replica) heardAsFollower(group grid.GroupID, answered bool) {
	if r.leader == nil && r.known.Known && group != r.cfg.Self.Group && group <= grid.Registry {
		r.sendStanding(int(r.known.Index), &control.Standing{Reach: new(uint32(group)), Answered: answered})
	}
}

func (r *Replica) onReach(from int, group grid.GroupID, answered bool) {
	l, now := r.leader, r.world.Elapsed()
	if l == nil {
		if r.known.Known && from == int(r.known.Index) {
			r.world.Send(grid.NodeID{Group: group, Index: r.cfg.Self.Index}, grid.Urgent, []byte{byte(grid.FrameProbe)})
		}
		return
	}
	if !l.courier.begun || group == r.cfg.Self.Group || !l.facts.standings[from].GetSound() {
		return
	}
	k := l.courier.link(group)
	if k.doubt.askedAt == 0 && !r.limits.DoubtLife.Reached(now-k.doubt.answeredAt) {
		return
	}
	if now > k.doubt.until {
		k.doubt.reachedAt = 0
	}
	if k.doubt.until = now + r.limits.DoubtLife.Get(); !answered {
		return
	}
	if k.doubt.reachedAt == 0 {
		k.doubt.reachedAt, k.doubt.follower = now, from
	}
	if r.limits.DoubtPatience.Reached(now-k.doubt.reachedAt) && r.limits.LeastTenure.Reached(now-l.since) {
		r.cfg.Log.Warn("this leader can't reach a group that a follower can", "group", group.String(), "follower", from)
		k.doubt = doubt{answeredAt: now}
		l.handOverTo(from)
	}
}
