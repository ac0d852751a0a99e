package replica

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
)

// A leader logs the credit of the replicas that it hears. If too few of those have space, the others may be dead, or only cut off
// from it. A hand-over in vain would stop the group while the next leader waits for their credits. So the followers ask
// around, and the leader gives way only to one that a majority with space has just answered. standstill.go asks in the same way.

type canvass struct {
	askedAt   time.Duration
	reachedAt [grid.MaxReplicas][grid.MaxReplicas]time.Duration // by follower, and by the roomy replica that answered it
	beyondAt  [grid.MaxReplicas]time.Duration                   // when each follower was last answered by a replica that we don't hear
}

func roomy(c *control.DiskCredit) bool { return c != nil && usageOf(c).Allows(diskspace.Growth) }

// roomyAmong counts those of some replicas that have space, as far as we can tell: one that we don't hear is taken to have it.
func (f *observations) roomyAmong(among func(index int) bool) (n int) {
	for i, s := range f.statuses {
		if among(i) && (!f.r.node.Live(i) || roomy(s.GetDisk()) && !f.outdated(s.Disk)) {
			n++
		}
	}
	return n
}

// hearsTooLittleSpace reports whether services can't grow on the disks that we hear, but might with the rest.
func (f *observations) hearsTooLittleSpace() bool {
	majority := grid.Majority(len(f.statuses))
	return (f.creditInDoubt || f.credit != nil && !roomy(f.credit)) &&
		f.roomyAmong(f.r.node.Live) < majority && f.roomyAmong(func(int) bool { return true }) >= majority
}

// askAround is called at each tick.
func (f *observations) askAround() {
	r, now := f.r, f.r.world.Elapsed()
	if now-f.canvass.askedAt < r.cfg.Limits.Consensus.ElectionTimeout.Get() {
		return
	}
	forSpace := f.hearsTooLittleSpace()
	for i := range f.statuses {
		if forSpace && f.mayLeadRoomier(i) || f.mayEndStandstill(i) {
			f.canvass.askedAt = now
			r.sendCanvass(i, control.Canvass_ASK_AROUND, 0)
		}
	}
}

// mayLeadRoomier rules out a follower that would find its own disk short beside a roomy majority's, and so hand back.
func (f *observations) mayLeadRoomier(index int) bool {
	own := f.statuses[index].GetDisk()
	return own != nil && usageOf(own).Allows(diskspace.LogBacklog) && f.maySucceed(index, f.keepsUp) && !f.gaveBack(index)
}

// gaveBack reports whether we have lately handed over to a follower for relief, and lead again. It may be unable to
// commit anything, and each try then stops the group for seconds.
func (f *observations) gaveBack(index int) bool {
	const tenures = 30
	at := f.r.relievedAt[index]
	return at != 0 && at < f.r.leader.since && f.r.world.Elapsed()-at < tenures*f.r.limits.LeastTenure.Get()
}

func (r *Replica) sendCanvass(to int, step control.Canvass_Step, replica int) {
	r.sendStatus(to, &control.ReplicaStatus{Canvass: &control.Canvass{Step: step, Replica: uint32(replica)}})
}

func (r *Replica) onCanvass(from int, c *control.Canvass) {
	follows := r.leader == nil && r.known.Known
	switch {
	case c.Step == control.Canvass_ASK_AROUND && follows && from == int(r.known.Index):
		for i := range r.cfg.Replicas {
			if i != int(r.cfg.Self.Index) {
				r.sendCanvass(i, control.Canvass_ASK, 0)
			}
		}
	case c.Step == control.Canvass_ASK && r.node.Trusted() && !r.state.restoring && roomy(r.disk.credit):
		r.sendCanvass(from, control.Canvass_ROOMY, 0)
	case c.Step == control.Canvass_ROOMY && follows:
		r.sendCanvass(int(r.known.Index), control.Canvass_REACHED, from)
	case c.Step == control.Canvass_ASK && !r.state.restoring:
		r.sendCanvass(from, control.Canvass_PRESENT, 0)
	case c.Step == control.Canvass_PRESENT && follows:
		r.sendCanvass(int(r.known.Index), control.Canvass_MET, from)
	case (c.Step == control.Canvass_REACHED || c.Step == control.Canvass_MET) && r.leader != nil && c.Replica < uint32(r.cfg.Replicas):
		heard, now := &r.leader.observations.canvass, r.world.Elapsed()
		if c.Step == control.Canvass_REACHED {
			heard.reachedAt[from][c.Replica] = now
		}
		if !r.node.Reaches(int(c.Replica)) {
			heard.beyondAt[from] = now
		}
	}
}

// reachesMoreSpace returns a follower under which services could grow, if they can't under us. Of several, it is the roomiest.
func (f *observations) reachesMoreSpace() (successor int, ok bool) {
	r, now := f.r, f.r.world.Elapsed()
	if !f.hearsTooLittleSpace() || !r.limits.LeastTenure.Reached(now-r.leader.since) {
		return 0, false
	}
	for i, s := range f.statuses {
		reached := func(peer int) bool {
			at := f.canvass.reachedAt[i][peer]
			return peer == i || at != 0 && now-at < r.cfg.Limits.Consensus.ElectionTimeout.Get()
		}
		if f.mayLeadRoomier(i) && f.roomyAmong(reached) >= grid.Majority(len(f.statuses)) &&
			(!ok || growthLimit(s.Disk) > growthLimit(f.statuses[successor].Disk)) {
			successor, ok = i, true
		}
	}
	return successor, ok
}
