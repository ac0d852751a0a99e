package router

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A leader that its followers hear stays in office, even if its link to this gateway is cut. The router then sends
// by way of a relay: one of those followers, or another gateway. The leader answers by the path that it was asked by.
//
// A path is judged only by the leader's answers to probes, since those show that it works both ways. When they have
// been missing for RelayAfter, the router also probes through every follower that it hears from, and through the
// other gateways in turn, and takes the first path that brings an answer. It goes on probing directly, and returns
// to the direct path as soon as that works.

// A path is how the router reaches a group's leader.
type path struct {
	grid.Path
	hasWorked    bool          // some leader has ever answered
	awaited      bool          // no leader has answered a probe on this path
	awaitedSince time.Duration // since this time
	gateway      int           // the last one tried as a relay
}

func (r *Router) self() grid.NodeID { return grid.NodeID{Group: grid.Gateways, Index: r.cfg.Gateway} }

func (r *Router) sendBy(p grid.Path, to grid.NodeID, frame []byte) {
	r.world.Send(p.Next(to), grid.Urgent, p.Wrap(r.self(), to, frame))
}

// takeRelay takes a frame that has come through a relay, or passes on one that is for another node.
func (r *Router) takeRelay(sender grid.NodeID, frame []byte) {
	switch relay, valid := grid.OpenRelay(frame[1:], sender, r.self()); {
	case !valid:
	case relay.To == r.self():
		r.take(relay.From, grid.Through(sender), relay.Inner)
	default:
		r.world.Send(relay.To, grid.Urgent, frame)
	}
}

// probeFrame carries this gateway's clock, against which a group checks its own: see replica/wall.go. It also
// carries the long waits for the group's services, so that any gateway's status can show them.
func (r *Router) probeFrame(g *group) []byte {
	clock := &control.Clock{
		Shown: int64(r.world.Now()), Followed: int64(r.wall.Now()), Gateways: uint32(r.cfg.Gateways), LongWaits: g.longWaits,
	}
	return control.Append([]byte{byte(grid.FrameProbe)}, clock)
}

// probe asks every replica, which also makes each announce itself here if it comes to lead.
func (r *Router) probe(g *group) {
	if g.retired {
		return
	}
	r.noteProbe(g)
	r.probeBy(grid.Path{}, g)
	if g.path.Relayed {
		r.probeBy(g.path.Path, g)
	}
	if r.cfg.Gateways > 1 && r.broken(g) {
		if g.path.gateway = (g.path.gateway + 1) % r.cfg.Gateways; g.path.gateway != int(r.cfg.Gateway) {
			r.probeBy(grid.Through(grid.NodeID{Group: grid.Gateways, Index: uint16(g.path.gateway)}), g)
		}
	}
}

func (r *Router) probeBy(p grid.Path, g *group) {
	for i := range r.cfg.Replicas {
		r.sendBy(p, grid.NodeID{Group: g.id, Index: uint16(i)}, r.probeFrame(g))
	}
}

// checkPath probes the leader alone. Its outcomes don't show that it still hears us: they may be for old calls.
func (r *Router) checkPath(g *group) {
	r.noteProbe(g)
	r.sendBy(g.path.Path, g.leaderNode(), r.probeFrame(g))
}

func (r *Router) noteProbe(g *group) {
	if g.probed = r.now; !g.path.awaited {
		g.path.awaited, g.path.awaitedSince = true, r.now
	}
}

// unconfirmedFor returns for how long the path to a group has left a probe unanswered.
func (r *Router) unconfirmedFor(g *group) time.Duration {
	if !g.path.awaited {
		return 0
	}
	return r.now - g.path.awaitedSince
}

func (r *Router) broken(g *group) bool { return r.limits.RelayAfter.Reached(r.unconfirmedFor(g)) }

// tryRelay takes the word of a follower that has just been heard from directly.
func (r *Router) tryRelay(g *group, follower, leader uint16) {
	if r.broken(g) {
		r.sendBy(grid.Through(grid.NodeID{Group: g.id, Index: follower}), grid.NodeID{Group: g.id, Index: leader}, r.probeFrame(g))
	}
}

// confirmPath takes the path by which the leader has answered. It reports whether that replaces a broken one, so
// that what was sent is lost.
func (r *Router) confirmPath(g *group, by grid.Path) (replaced bool) {
	replaced = by != g.path.Path && r.broken(g)
	if replaced || by == g.path.Path || !by.Relayed {
		if silence := r.unconfirmedFor(g); g.path.hasWorked && r.limits.ShortestOutage.Reached(silence) {
			r.admitter.noteOutage(r.now, silence)
		}
		g.path.Path, g.path.awaited, g.path.hasWorked = by, false, true
	}
	return replaced
}
