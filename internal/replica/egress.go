package replica

import (
	"maps"
	"slices"
	"time"
)

// Which gateway sends a request to the outside is the leader's choice, and is in no log. So a group that makes no request keeps no
// list of gateways. The state machine relies on one thing: that no offer reaches two of them (host/requests).

// mayOffer reports whether an entry's offers have yet to be sent. Those of an earlier term may have been, by that term's leader. If they
// weren't, the requests' next reviews make new ones.
func (l *leader) mayOffer(index uint64) bool { return index > max(l.first, l.released) }

// sendToAnyGateway draws one of those that have probed about as lately as any has, and have not hung up since.
func (r *Replica) sendToAnyGateway(frame []byte) {
	var latest time.Duration
	for _, g := range r.gateways {
		latest = max(latest, g.clockAt)
	}
	all := slices.Sorted(maps.Keys(r.gateways))
	live := slices.DeleteFunc(slices.Clone(all), func(index uint16) bool {
		g := r.gateways[index]
		return g.lostAt > g.clockAt || latest-g.clockAt > 2*r.cfg.Limits.Router.SurveyEvery.Get()
	})
	if len(live) == 0 {
		live = all
	}
	if len(live) > 0 {
		r.sendToGateway(live[r.world.Random()%uint64(len(live))], frame)
	}
}

func (r *Replica) noteLostGateway(index uint16) {
	if g, known := r.gateways[index]; known {
		g.lostAt = r.world.Elapsed()
		r.gateways[index] = g
	}
}
