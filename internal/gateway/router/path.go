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
	awaited      bool          // no leader has answered a probe on this path
	awaitedSince time.Duration // since this time
	gateway      int           // the last one tried as a relay, by its place in Config.Gateways
}

func (l *links) sendBy(p grid.Path, to grid.NodeID, frame []byte) {
	l.world.Send(p.Next(to), grid.Urgent, p.Wrap(l.self(), to, frame))
}

func (l *links) sendProbe(p grid.Path, g *group, replica uint16) {
	l.sendBy(p, grid.NodeID{Group: g.id, Index: replica}, l.probeFrame(p, g))
}

// probeFrame carries this gateway's clock and the group's last time, against which the group checks its own: see replica/clocks/wall.go.
// It also carries the long waits for the group's services, so that any gateway's status can show them. And it says whether its path
// is the group's, since a leader may have requests to offer to a gateway that has no calls for it.
func (l *links) probeFrame(p grid.Path, g *group) []byte {
	clock := &control.Clock{
		Shown: int64(l.world.Now()), Followed: int64(l.wall.Now()), Gateways: uint32(len(l.cfg.Gateways())), LongWaits: g.longWaits,
		ChosenPath: p == g.path.Path,
	}
	if g.time.Wall != 0 {
		clock.Carried, clock.CarriedOffset = int64(g.time.Wall.Add(l.now-g.timeAt)), int64(g.time.Wall-g.time.Steady)
	}
	return control.Append([]byte{byte(grid.FrameProbe)}, clock)
}

// probe asks every replica, which also makes each announce itself here if it comes to lead.
func (l *links) probe(g *group) {
	if g.retired {
		return
	}
	l.noteProbe(g)
	l.probeBy(grid.Path{}, g)
	if g.path.Relayed {
		l.probeBy(g.path.Path, g)
	}
	if all := l.cfg.Gateways(); len(all) > 1 && l.broken(g) {
		if g.path.gateway = (g.path.gateway + 1) % len(all); all[g.path.gateway] != l.cfg.Gateway {
			l.probeBy(grid.Through(grid.NodeID{Group: grid.Gateways, Index: all[g.path.gateway]}), g)
		}
	}
}

// survey probes a group that may have no work. While its leader answers, that needs only this gateway's clock, and the
// followers only need to know whom to tell if they come to lead. So they are probed in turn.
func (l *links) survey(g *group) {
	if !g.usable() || g.path.awaited || g.path.Relayed {
		l.probe(g)
		return
	}
	l.checkPath(g)
	if g.surveyed = (g.surveyed + 1) % uint16(l.cfg.Sizes(g.id)); !g.leads(g.surveyed) {
		l.sendProbe(grid.Path{}, g, g.surveyed)
	}
}

func (l *links) probeBy(p grid.Path, g *group) {
	for i := range l.cfg.Sizes(g.id) {
		l.sendProbe(p, g, uint16(i))
	}
}

// checkPath probes the leader alone. Its outcomes don't show that it still hears us: they may be for old calls.
func (l *links) checkPath(g *group) {
	l.noteProbe(g)
	l.sendProbe(g.path.Path, g, g.leader.Index)
}

func (l *links) noteProbe(g *group) {
	if g.probed = l.now; !g.path.awaited {
		g.path.awaited, g.path.awaitedSince = true, l.now
	}
}

// unconfirmedFor returns for how long the path to a group has left a probe unanswered, beyond a round trip.
func (l *links) unconfirmedFor(g *group) time.Duration {
	if !g.path.awaited {
		return 0
	}
	return g.overdue(l.now - g.path.awaitedSince)
}

func (l *links) broken(g *group) bool { return l.limits.RelayAfter.Reached(l.unconfirmedFor(g)) }

// tryRelay takes the word of a follower that has just been heard from directly.
func (l *links) tryRelay(g *group, follower, leader uint16) {
	if l.broken(g) {
		l.sendProbe(grid.Through(grid.NodeID{Group: g.id, Index: follower}), g, leader)
	}
}

// confirmPath takes the path by which the leader has answered. It reports whether that replaces a broken one, so
// that what was sent is lost.
func (l *links) confirmPath(g *group, by grid.Path) (replaced bool) {
	g.roundTrip = l.limits.LongestRoundTrip.Clamp(l.world.RoundTrip(by.Next(g.leaderNode())))
	replaced = by != g.path.Path && l.broken(g)
	if replaced || by == g.path.Path || !by.Relayed {
		g.path.Path, g.path.awaited = by, false
	}
	return replaced
}
