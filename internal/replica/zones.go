package replica

import "meridian/internal/protocol/control"

// prefersToLead reports whether this replica is in the zone that leaders prefer, and leads or is ready to try again.
func (r *Replica) prefersToLead() bool {
	return r.cfg.Preferred && r.preference.Step(r.world.Elapsed(), r.leader != nil, r.node.Trusted() && r.fit(), r.limits.PreferredRest.Use())
}

// preferredSuccessor returns a follower in the preferred zone that could serve at once, if the leader is in another.
func (l *leader) preferredSuccessor() (successor int, ok bool) {
	r, f := l.r, &l.observations
	if r.cfg.Preferred || r.world.Elapsed()-l.since < r.limits.LeastTenure.Get() {
		return 0, false
	}
	for i := range r.cfg.Replicas {
		i = (i + int(r.cfg.Self.Group)) % r.cfg.Replicas // which spreads the leaders over that zone's hosts
		if f.maySucceed(i, func(s *control.ReplicaStatus) bool { return s.GetPreferred() && f.keepsUp(s) }) {
			return i, true
		}
	}
	return 0, false
}
