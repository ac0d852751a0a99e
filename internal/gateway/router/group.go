package router

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// A group is what the router knows of one: who leads it, and whether that still seems true.
type group struct {
	id     grid.GroupID
	leader grid.Leadership
	// suspect means that the leader's connection broke, that it denies leading, or that it has long been
	// silent. Nothing is sent until it or a successor speaks: followers go on naming a dead leader, and
	// resending on their word would loop.
	suspect     bool
	suspectedAt time.Duration
	retired     bool // it has left the grid: it stays suspect, and is neither asked nor heard
	member      bool // it is known to have joined the grid, and was not only asked after
	barred      bool // it is sent no calls: see lease.go

	path   path
	heard  time.Duration // from the leader, or when the group last had no work
	backAt time.Duration // when it last came back from being down
	probed time.Duration
	wanted bool // some work waits for the group; each tick finds this out afresh

	lateAttempt grid.AttemptID // the last that it turned away after the router had given that attempt up
	lateAt      time.Duration

	answerFrames map[uint16]uint64 // by replica: how many it has sent us, if none has been lost since it last said

	large largeCalls

	longWaits []*control.LongWait // at the last survey

	frame  []byte // the FrameCalls being filled
	filled bool   // listed in Router.filled
	frames timeline.CallFrames
}

func (g *group) leads(index uint16) bool { return g.leader.Known && g.leader.Index == index }

func (g *group) usable() bool { return g.leader.Known && !g.suspect }

// down reports whether a group has no leader, or one that has been silent for longer than a busy one would be.
func (r *Router) down(g *group) bool {
	return !g.usable() || r.now-g.heard >= r.limits.RelayAfter.Get()
}

func (g *group) leaderNode() grid.NodeID { return grid.NodeID{Group: g.id, Index: g.leader.Index} }

func (r *Router) group(id grid.GroupID) *group {
	g := r.groups[id]
	if g == nil {
		g = &group{id: id, heard: r.now, answerFrames: map[uint16]uint64{}}
		g.barred = r.bars(g)
		r.groups[id] = g
		r.ordered = append(r.ordered, g)
		r.probe(g)
	}
	return g
}

// hosts returns the groups that run services, as far as the router knows.
func (r *Router) hosts() []*group {
	return slices.DeleteFunc(slices.Clone(r.ordered), func(g *group) bool { return g.id == grid.Registry || g.retired })
}

// Meet has the router keep in touch with a group, even if it never has a call for it.
func (r *Router) Meet(id grid.GroupID) { r.do(func() { r.group(id).member = true }) }

// Retire makes the router ignore a group for good. Should its replicas come back, they would answer from an old
// table. Services that were last known there are looked up again.
func (r *Router) Retire(id grid.GroupID) { r.do(func() { r.retire(id) }) }

func (r *Router) retire(id grid.GroupID) {
	g := r.group(id)
	g.retired = true
	r.suspect(g)
}

func (r *Router) tendGroup(g *group) {
	r.takeTurns(g)
	if !g.wanted {
		g.heard = r.now
	} else if g.usable() && r.limits.LongSilence.Reached(r.now-g.heard) {
		r.suspect(g)
	} else if !g.usable() || r.limits.Silence.Reached(max(r.now-g.heard, r.unconfirmedFor(g))) {
		if r.limits.ProbeEvery.Reached(r.now - g.probed) {
			r.probe(g)
		}
	} else if r.limits.CheckPathEvery.Reached(r.now - g.probed) {
		r.checkPath(g)
	}
	g.wanted = false
}

func (r *Router) takeHint(g *group, from uint16, by grid.Path, hint grid.Leadership) {
	if hint.Known && int(hint.Index) >= r.cfg.Replicas {
		return
	}
	wasUsable, claims := g.usable(), hint.Known && hint.Index == from
	if claims && g.suspect && r.limits.LongSilence.Reached(r.now-g.suspectedAt) {
		// A group that an operator has revived from old disks may be back in a lower term.
		g.leader = hint
	}
	news, rerouted := g.leader.Learn(hint), false
	if claims && g.leads(from) {
		rerouted = r.confirmPath(g, by)
	} else if hint.Known && !claims && !by.Relayed {
		r.tryRelay(g, from, hint.Index)
	}
	switch {
	case news, rerouted, g.suspect && g.leads(from) && claims:
		if !wasUsable {
			r.counts.leaders.Add(1)
		}
		g.suspect, g.heard, g.backAt = false, r.now, r.now
		r.resendGroup(g)
	case g.leads(from) && !claims:
		r.suspect(g)
	}
}

// takeAnswerCount finds out whether a leader's answers have been lost, by a full link or a brief cut. A call that has
// had no answer at all is resent anyway: see seemsLost. But one that has been taken is only waited for, and which of
// those had their outcomes in the lost frames isn't known. So each is resent, unless it ends within its backoff.
// That doubles, so a link that keeps losing frames doesn't multiply a backlog.
func (r *Router) takeAnswerCount(g *group, from uint16, count uint64) {
	lost := g.answerFrames[from] != count
	if g.answerFrames[from] = count; !lost || !g.leads(from) {
		return
	}
	for _, s := range r.active {
		if s.group != g {
			continue
		}
		for c, left := s.calls.first, s.sent; left > 0; c = c.links[byArrival].next {
			if c.state == taken {
				c.outcomeMayBeLost = true
				r.reviewBy(c, c.sentAt+r.takenWait(c))
			}
			if c.state == taken || c.state == flying {
				left--
			}
		}
	}
}

func (r *Router) suspect(g *group) {
	if g.usable() {
		g.suspect, g.suspectedAt = true, r.now
		r.counts.leaders.Add(-1)
		r.probe(g)
	}
}

// resendGroup sends all of a group's unanswered work, any of which may have been lost. The services with the fewest
// bytes go first: after an outage a few may have megabytes, which the group takes a large part of a second to log.
func (r *Router) resendGroup(g *group) {
	type backlog struct {
		service *service
		bytes   int
	}
	var backlogs []backlog
	for _, s := range r.active {
		if s.group == g {
			backlogs = append(backlogs, backlog{s, s.bytes})
		}
	}
	slices.SortStableFunc(backlogs, func(a, b backlog) int { return cmp.Compare(a.bytes, b.bytes) })
	for _, b := range backlogs {
		r.holdAgain(b.service)
		r.resumeGently(b.service)
		r.release(b.service)
	}
	for _, e := range r.waiting {
		if e.done != nil && e.leaderOf == g {
			r.sendExchange(e)
		}
	}
}

// sendFrame sends a copy, so that the buffer serves again and a frame costs one allocation.
func (r *Router) sendFrame(g *group) {
	if len(g.frame) == 0 {
		return
	}
	g.frames.Note(r.cfg.Timeline, timeline.Span{Kind: timeline.CallsSent, Peer: g.id}, g.frame[1:])
	frame := g.frame
	if cap(frame) > 2*r.limits.FrameBytes.Get() {
		g.frame = nil // it is too large to keep
	} else {
		frame, g.frame = bytes.Clone(frame), frame[:0]
	}
	r.sendBy(g.path.Path, g.leaderNode(), frame)
}
