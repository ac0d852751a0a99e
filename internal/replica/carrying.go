package replica

import (
	"cmp"
	"slices"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/carriers"
	"meridian/internal/replica/handover"
)

// This file joins package carriers to a replica: as a carrier, and as a leader that has some.

// carried is what a replica holds for other nodes. It belongs to the control lane.
type carried struct {
	outward carriers.Bundles // these are sent as soon as the lane settles
	inward  carriers.Bundles // for its leader
	dueAt   time.Duration    // when those may go
}

func (r *Replica) onParcels(from grid.NodeID, content []byte) {
	c, urgent := &r.carried, false
	gathering := c.inward.Bytes > 0
	for p := range carriers.Parcels(content) {
		switch next, valid := p.Next(from, r.cfg.Self, r.cfg.Replicas); {
		case !valid:
		case next.Group != r.cfg.Self.Group:
			c.outward.Add(next, &p)
		case next != r.cfg.Self:
			c.inward.Add(next, &p)
			urgent = urgent || p.Urgent
		case r.leader == nil:
			r.tellLeadership(sender{NodeID: p.From})
		default:
			r.leader.streamSender.onParcel(&p)
		}
	}
	if due := c.dueAt; urgent || r.limits.FrameBytes.Reached(c.inward.Bytes) || due <= r.world.Elapsed() {
		r.sendInward()
	} else if c.inward.Bytes > 0 && !gathering {
		r.control.After(due-r.world.Elapsed(), func() {
			if c.dueAt == due {
				r.sendInward()
			}
		})
	}
}

func (r *Replica) sendInward() {
	if c := &r.carried; c.inward.Bytes > 0 {
		c.dueAt = r.world.Elapsed() + r.limits.GatherTime.Use()
		r.sendBundles(&c.inward)
	}
}

func (r *Replica) sendBundles(b *carriers.Bundles) {
	for to, frame := range b.Drain {
		r.world.Send(to, grid.Urgent, frame)
	}
}

// carriage is a stream sender's use of carriers.
type carriage struct {
	roster      carriers.Roster
	wantedUntil time.Duration
	changedAt   time.Duration
}

// noteRound takes the number of peers in a round. Carried rounds come sooner, and so have fewer.
func (c *streamSender) noteRound(now time.Duration, peers int) {
	if c.r.limits.ManyPeers.Reached(peers * (1 + len(c.roster))) {
		c.wantedUntil = now + c.r.limits.CarrierTenure.Use()
	}
}

// reviewCarriers is called at each tick.
func (c *streamSender) reviewCarriers(now time.Duration) {
	if now >= c.wantedUntil {
		c.roster = nil
	} else if c.roster.Review(c.possibleCarriers(), c.r.limits.Carriers.Use(), c.r.limits.CarrierTenure.Reached(now-c.changedAt)) {
		c.changedAt = now
	}
	// Services that arrive through the log would have the leader send each of their bytes to every follower.
	bulk := c.r.state.tasks.Moving && c.opensWindow(int(c.r.log.Bytes(c.r.lastAtTick)))
	c.r.node.SetRelaying(len(c.roster) > 0 || bulk)
	for _, k := range c.all {
		if k.path.Owes() && now-k.sentAt > c.r.tickInterval()/2 {
			c.post(k.path.Wrap(0, nil, false))
		}
	}
}

// possibleCarriers leaves out followers on the leader's own machine, which would only add to its packets. As far as enough remain, it also
// leaves out those on crowded hosts: a call that fans out passes a carrier of each group that it reaches, and waits for the slowest.
func (c *streamSender) possibleCarriers() []uint16 {
	r := c.r
	followers := slices.DeleteFunc(slices.Clone(r.node.Steadiest()), func(i uint16) bool {
		return world.SharesMachine(r.world, grid.NodeID{Group: r.cfg.Self.Group, Index: i})
	})
	host := func(i uint16) handover.Delay {
		return handover.Delay{handover.Host: delayOf(c.l.observations.statuses[i].GetDelay())[handover.Host]}
	}
	byHost := func(a, b uint16) int { return cmp.Compare(host(a).Total(), host(b).Total()) }
	for len(followers) > r.limits.Carriers.Get() {
		worst := slices.MaxFunc(followers, byHost)
		if excess, _ := host(worst).Excess(host(slices.MinFunc(followers, byHost))); !r.limits.SlowBy.Reached(2 * excess) { // it costs less than a hand-over
			break
		}
		followers = slices.DeleteFunc(followers, func(i uint16) bool { return i == worst })
	}
	return followers
}

// carries reports whether a link's frames now go by carriers.
func (c *streamSender) carries(k *link, now time.Duration) bool {
	if k.group != grid.Registry {
		k.path.Choose(c.roster.For(k.group, c.r.cfg.Self.Index), now)
	}
	return k.path.HasCarrier() && k.path.Works(now-c.r.limits.CarriedTimeout.Use()-c.r.world.RoundTrip(k.peer()))
}

// transmit sends a frame of slices. If the link has carriers that are not known to work, an empty parcel tries them.
func (c *streamSender) transmit(k *link, frame []byte, urgent bool) {
	now := c.r.world.Elapsed()
	if k.sentAt = now; c.r.limits.MaxCarriedBytes.Exceeded(k.flying) {
		k.path.Shun(now + c.r.limits.CarrierTenure.Get())
	}
	if c.carries(k, now) {
		c.r.cfg.Event("frame carried")
		c.post(k.path.Wrap(now, frame[1:], urgent))
		return
	}
	if c.r.world.Send(k.peer(), grid.Urgent, frame); k.path.HasCarrier() || k.path.Owes() {
		c.post(k.path.Wrap(now, nil, false))
	}
}

func (c *streamSender) post(p carriers.Parcel) {
	out := &c.r.carried.outward
	if out.Add(p.FirstHop(), &p); c.r.limits.FrameBytes.Reached(out.Bytes) {
		c.r.sendBundles(out)
	}
}

func (c *streamSender) onParcel(p *carriers.Parcel) {
	if len(p.Slices) > 0 {
		c.onSlices(p.From, p.Slices)
	}
	if k := c.links[p.From.Group]; k != nil && k.leader.Known {
		k.path.Take(c.r.world.Elapsed(), p)
	}
}
