package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// A carriedGrid has four groups that keep calling each other, and are enough to have carriers.
type carriedGrid struct {
	*simulation
	services []*service
	stops    []func()
	carrier  grid.NodeID // the last that took group 0's frames to group 1
	direct   int         // frames between the leaders of groups that call each other
}

func withCarriers(t *testing.T, plot func(g *carriedGrid)) {
	shape := calm(4, 5)
	shape.limits = func(l *limits.Set) {
		l.Replica.ManyPeers.Set(1)
		l.Replica.Carriers.Set(2)
		l.Consensus.BusyBytes.Set(1)
	}
	scenario(t, shape, func(s *simulation) {
		g := &carriedGrid{simulation: s, services: s.deployOn(0, 1, 2, 3)}
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			s.overhear(from, to, frame)
			switch kind := grid.FrameKind(frame[0]); {
			case kind == grid.FrameSlices && max(from.Group, to.Group) < grid.Registry && (from.Group+to.Group)%2 == 1:
				g.direct++
			case kind == grid.FrameParcels && from.Group == 0 && to.Group == 1:
				g.carrier = from
			}
		}
		for i, c := range g.services {
			g.stops = append(g.stops, s.keepCalling(c, 10*time.Millisecond, relay(g.services[(i+1)%len(g.services)], 1)))
		}
		g.expectAllCarried()
		s.expectEvent("append relayed")
		plot(g)
		g.stop()
	})
}

func (g *carriedGrid) stop() {
	for _, stop := range g.stops {
		stop()
	}
}

func (g *carriedGrid) expectAllCarried() {
	g.pass(time.Second)
	g.direct = 0
	g.pass(time.Second / 2)
	g.expect(g.direct == 0, "%d frames have gone directly", g.direct)
}

func TestACarrierThatFailsCostsCallsOnlyAMoment(t *testing.T) {
	t.Parallel()
	for name, loses := range map[string]func(carrier, from, to grid.NodeID) bool{
		"it is cut off":              func(c, from, to grid.NodeID) bool { return from == c || to == c },
		"other groups can't hear it": func(c, from, to grid.NodeID) bool { return from == c && to.Group != c.Group },
		"it can't hear other groups": func(c, from, to grid.NodeID) bool { return to == c && from.Group != c.Group },
	} {
		t.Run(name, func(t *testing.T) {
			withCarriers(t, func(g *carriedGrid) {
				carrier, elections := g.carrier, g.reached["event: elected"]
				g.expect(carrier != g.groups[0].leader().id, "the leader is its own carrier")
				cut := g.Cut(func(from, to grid.NodeID) bool { return loses(carrier, from, to) })
				for i, limit := range []time.Duration{200, 100, 100, 100, 100, 100, 100, 100} {
					o := g.outcomeOf(g.ask(g.services[0], relayAndWait(g.services[1], 1)))
					g.expect(o.waited < limit*time.Millisecond, "call %d waited %v", i, o.waited)
				}
				g.expect(g.reached["event: elected"] == elections, "a leader has changed")
				g.Mend(cut)
				g.expectAllCarried()
			})
		})
	}
}

func TestACarrierOnACrowdedHostIsReplacedWhileThereAreBetterOnes(t *testing.T) {
	withCarriers(t, func(g *carriedGrid) {
		members := g.groups[0].members
		for range 2 {
			members[g.carrier.Index].hardware.Steal = 0.3
			g.pass(3 * time.Second)
			g.expectAllCarried()
			g.expect(members[g.carrier.Index].hardware.Steal == 0, "%v carries on", g.carrier)
		}
		members[g.carrier.Index].hardware.Steal = 0.3 // now only one of the four is better, and two are needed
		g.pass(3 * time.Second)
		g.expectAllCarried()
	})
}

func TestANewLeaderFindsCarriers(t *testing.T) {
	withCarriers(t, func(g *carriedGrid) {
		old := g.groups[0].leader().id
		cut := g.Cut(func(from, to grid.NodeID) bool { return from == old || to == old })
		g.outcomeOf(g.ask(g.services[0], relayAndWait(g.services[1], 1)))
		g.expectAllCarried()
		g.Mend(cut)
	})
}

func TestCarriersFallSilentWithTheirStreams(t *testing.T) {
	withCarriers(t, func(g *carriedGrid) {
		g.stop()
		g.awaitCalls()
		g.pass(3 * time.Minute) // services forget their callers
		g.Tap = func(from, to grid.NodeID, frame []byte) {
			g.expect(grid.FrameKind(frame[0]) != grid.FrameParcels, "%v has sent %v a parcel", from, to)
		}
		g.pass(5 * time.Second)
		g.Tap = g.overhear
	})
}
