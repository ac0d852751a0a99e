package replica

import (
	"maps"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/protocol/wire"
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
	if len(all) > 1 {
		r.announceTenants(frame[1:])
	}
}

// announced has the tenants that all gateways have lately been told to expect.
type announced struct {
	tenants map[string]bool
	since   time.Duration
}

// announceTenants has every gateway fetch the rules of the tenants of some offers. Their next requests may be drawn for any, and the
// registry may be down by then.
func (r *Replica) announceTenants(offers []byte) {
	if now := r.world.Elapsed(); r.announced.tenants == nil || r.cfg.Limits.Sender.RulesAge.Reached(now-r.announced.since) {
		r.announced = announced{map[string]bool{}, now}
	}
	var offer outside.Instruction
	for rest := wire.Read(offers); rest.More(); {
		if offer.Read(&rest); rest.Err() != nil {
			return
		} else if !r.announced.tenants[offer.Tenant] {
			r.announced.tenants[offer.Tenant] = true
			expect := outside.Instruction{Verb: outside.Expect, Tenant: offer.Tenant}
			r.sendToGateway(grid.EveryGateway, expect.Append([]byte{byte(grid.FrameInstructions)}))
		}
	}
}

func (r *Replica) noteLostGateway(index uint16) {
	if g, known := r.gateways[index]; known {
		g.lostAt = r.world.Elapsed()
		r.gateways[index] = g
	}
}
