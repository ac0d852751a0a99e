package upgrade

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A grid has too many nodes for each to talk to all. The gateways and the registry's replicas are hubs, which do. Any other
// replica talks to its neighbours: its group, and the hubs. Every frame holds all that its sender knows.

func isHub(node grid.NodeID) bool { return node.Group >= grid.Registry }

// A reach says who is to hear some news at once.
type reach int

const (
	toNobody     reach = iota
	toNeighbours       // a node's own progress
	toAudience         // an order or a phase: to all that the node talks to
)

// gossip sends an agent's frames: news at once, and all of it again while someone has yet to finish.
type gossip struct {
	*Agent
	due        reach
	tickAt     time.Duration // when the next tick is due, or 0
	remindedAt time.Duration
	turn       int // of the hub that is asked next
}

// exchange encodes all that the agent knows, behind a prefix.
func (a *Agent) exchange(prefix []byte, wantsReply bool) []byte {
	e := &Exchange{WantsReply: wantsReply}
	for _, r := range a.rollouts {
		e.Rollouts = append(e.Rollouts, r.Rollout)
	}
	return control.Append(prefix, e)
}

func (g *gossip) send(wantsReply bool, to ...grid.NodeID) {
	if len(g.rollouts) == 0 || len(to) == 0 {
		return
	}
	frame := g.exchange([]byte{byte(grid.FrameUpgrade)}, wantsReply)
	for _, node := range to {
		g.cfg.World.Send(node, grid.Urgent, frame)
	}
}

func (g *gossip) peers(within reach) []grid.NodeID {
	self := g.cfg.Self
	return slices.DeleteFunc(slices.Clone(g.cfg.Members()), func(node grid.NodeID) bool {
		return node == self || node.Group != self.Group && !isHub(node) && (within == toNeighbours || !isHub(self))
	})
}

func (g *gossip) flush() {
	if due := g.due; due != toNobody {
		g.due = toNobody
		g.send(false, g.peers(due)...)
	}
	if g.busy() {
		g.tickWithin(g.cfg.Timing.Resend)
	} else if g.last().Phase < Phase_DONE || g.saver.dirty {
		g.tickWithin(g.cfg.Timing.Remind)
	}
}

func (g *gossip) tickWithin(wait time.Duration) {
	at := g.cfg.World.Elapsed() + wait
	if g.tickAt != 0 && g.tickAt <= at {
		return
	}
	g.tickAt = at
	g.lane.After(wait, func() {
		if g.tickAt == at {
			g.tick()
		}
	})
}

// busy reports whether this node may be waiting for news.
func (g *gossip) busy() bool {
	r := g.pending()
	return r != nil && r.Order.Id != g.switched
}

// tick makes up for lost frames, and lets the timeouts pass.
func (g *gossip) tick() {
	var to, hubs []grid.NodeID
	last, busy, now := g.last(), g.busy(), g.cfg.World.Elapsed()
	remind := now-g.remindedAt >= g.cfg.Timing.Remind
	for _, node := range g.peers(toAudience) {
		if busy && node.Group == g.cfg.Self.Group || remind && last.Phase < Phase_DONE && last.Stage(node) < Stage_SERVING {
			to = append(to, node)
		} else if isHub(node) {
			hubs = append(hubs, node)
		}
	}
	if len(hubs) > 0 && (busy || remind && last.Phase < Phase_DONE) {
		g.turn++
		to = append(to, hubs[(g.turn+int(g.cfg.Self.Index))%len(hubs)])
	}
	if g.send(true, to...); remind {
		g.remindedAt = now
		g.saver.save()
	}
	g.tickAt = 0
	g.advance()
}
