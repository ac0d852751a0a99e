package replica

import (
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
)

// A move is committed on the word of a majority that holds its copy, so that one holder outlives any minority, even if the source is
// down. But a holder that is behind the stable index may have to give up its state, and its copy with it. So from the time that a
// majority may have verified a copy until its takeover, a replica that lacks it doesn't count toward the stable index.
//
// While a holder of a bare majority is away, no log is then cut. That ends when another replica has fetched the copy, which its peers
// give it once the move is sealed. A move that isn't sealed may be paused for days, so it is given up once it has cost as much log as
// the reserve. On disks that are too full for services to grow, the log would take the space that the copy needs, and then stop
// the group. So there it is given up at once, and every replica counts.
//
// Nor does any other move settle meanwhile. So a late copy is then fetched though its move is paused, and if that doesn't help,
// the paused move is given up.

// counted returns the index up to which a replica counts toward the stable one.
func (f *observations) counted(s *control.ReplicaStatus) uint64 {
	if slices.ContainsFunc(s.GetLacking(), f.binds) {
		return 0
	}
	return s.GetDurable()
}

// binds reports whether a move may rest on its holders by now. We log that only on the word of those in touch. But until we have
// applied all that an earlier leader logged, it may have done so on the word of any.
func (f *observations) binds(move uint64) bool {
	c := f.check(move)
	if c == nil || c.Passed {
		return true
	}
	possible, behind := 0, f.r.state.applied < f.r.leader.first
	for j, s := range f.statuses {
		if s == nil && behind || hasMove(s.GetVerified(), move) && (behind || f.r.node.Live(j)) {
			possible++
		}
	}
	return f.agreed[task{move: c.Move, stage: control.Ready_VERIFIED}].logged || possible >= grid.Majority(len(f.statuses))
}

// holdersKeepUp reports whether a majority has verified a copy, and is behind no index that we or an earlier leader have called stable.
func (f *observations) holdersKeepUp(move grid.MoveID) bool {
	index, _ := ofMajority(f, func(_ int, s *control.ReplicaStatus) uint64 {
		if !hasMove(s.Verified, uint64(move)) {
			return 0
		}
		return s.Durable
	})
	return index >= max(f.r.node.Stable(), f.r.leader.first)
}

// reviewStable raises the stable index, and gives up the moves that keep it back at too high a price.
func (f *observations) reviewStable() {
	r, logged := f.r, f.r.state.verification.logged
	stable, _ := ofMajority(f, func(_ int, s *control.ReplicaStatus) uint64 { return f.counted(s) })
	r.node.LearnStable(min(stable, logged))

	unheld, _ := ofMajority(f, func(_ int, s *control.ReplicaStatus) uint64 { return s.Durable })
	keptBytes := r.log.Bytes(r.node.Stable()) - r.log.Bytes(min(unheld, logged))
	full := f.credit != nil && !usageOf(f.credit).Allows(diskspace.Growth)
	costly := keptBytes > 0 && (full || keptBytes > r.space.Usage().Reserve)
	unsettled := slices.ContainsFunc(r.state.tasks.Reached, func(index uint64) bool { return r.node.Stable() < index && index <= min(unheld, logged) })
	if !unsettled {
		f.unhinderedAt = r.world.Elapsed()
	}
	hinders := r.cfg.Limits.Transfer.UnavailableAfter.Exceeded((r.world.Elapsed() - f.unhinderedAt) / 4)
	for _, c := range r.state.tasks.Checks {
		lacks := func(s *control.ReplicaStatus) bool { return hasMove(s.GetLacking(), uint64(c.Move)) }
		if (costly || hinders && c.Paused) && slices.ContainsFunc(f.statuses, lacks) && f.binds(uint64(c.Move)) {
			f.refuse(c.Move)
		}
	}
	if full {
		r.node.LearnStable(min(unheld, logged))
	}
}

// fetchIfLogIsKept goes on with the late copies of paused moves, once an index has long failed to become stable.
func (r *Replica) fetchIfLogIsKept() {
	s, now := &r.state, r.world.Elapsed()
	if r.node.Stable() >= s.unstable || !r.known.Known {
		s.unstable, s.unstableAt = s.verification.logged, now
	} else if r.cfg.Limits.Transfer.UnavailableAfter.Exceeded(now - s.unstableAt) {
		s.unstableAt = now
		for _, c := range s.tasks.Checks {
			if c.Paused && c.Lacking {
				r.puller.Lane.Do(func() { r.puller.Need(c.Move) })
			}
		}
	}
}
