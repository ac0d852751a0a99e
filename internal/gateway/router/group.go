package router

import (
	"bytes"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// links keeps in touch with the groups: it finds each one's leader, and a path to that (path.go). It knows nothing of calls.
type links struct {
	*env
	groups  map[grid.GroupID]*group
	ordered []*group // the same, in the order of first use
	agreed  agreedClock

	met      func(*group) // is told of each new group
	regained func(*group) // is told of a new leader or path: what was sent before may be lost
}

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

	path      path
	roundTrip time.Duration // to its leader
	surveyed  uint16        // the follower that the last survey probed
	heard     time.Duration // from the leader, or when the group last had no work
	backAt    time.Duration // when it last came back from being down
	probed    time.Duration
	wanted    bool // some work waits for the group; each tick finds this out afresh

	lateAttempt grid.AttemptID // the last that it turned away after the router had given that attempt up
	lateAt      time.Duration

	answerFrames map[uint16]uint64 // by replica: how many it has sent us, if none has been lost since it last said

	time   grid.GroupTime // as its leader last told it
	timeAt time.Duration

	eras       eraQuestions
	large      largeCalls
	answerTime answerTime

	longWaits []*control.LongWait // at the last survey

	frame       []byte // the FrameCalls being filled
	filled      bool   // listed in tracker.filled, or paused
	paused      bool   // see frames.go
	pausedUntil time.Duration
	briskUntil  time.Duration
	frames      timeline.CallFrames
}

func (g *group) leads(index uint16) bool { return g.leader.Known && g.leader.Index == index }

func (g *group) usable() bool { return g.leader.Known && !g.suspect }

// down reports whether a group has no leader, or one that has been silent for longer than a busy one would be.
func (l *links) down(g *group) bool {
	return !g.usable() || g.overdue(l.now-g.heard) >= l.limits.RelayAfter.Get()
}

// missing reports whether a group has no leader, or one so quiet that its other replicas are probed.
func (l *links) missing(g *group) bool {
	return !g.usable() || l.limits.Silence.Reached(max(g.overdue(l.now-g.heard), l.unconfirmedFor(g)))
}

// overdue returns the part of a wait for the group that its distance doesn't explain. All timeouts count only that.
func (g *group) overdue(wait time.Duration) time.Duration { return max(0, wait-g.roundTrip) }

func (g *group) leaderNode() grid.NodeID { return grid.NodeID{Group: g.id, Index: g.leader.Index} }

func (l *links) group(id grid.GroupID) *group {
	g := l.groups[id]
	if g == nil {
		g = &group{id: id, heard: l.now, answerFrames: map[uint16]uint64{}}
		l.met(g)
		l.groups[id] = g
		l.ordered = append(l.ordered, g)
		l.probe(g)
	}
	return g
}

// hosts returns the groups that run services, as far as the router knows.
func (l *links) hosts() []*group {
	return slices.DeleteFunc(slices.Clone(l.ordered), func(g *group) bool { return g.id == grid.Registry || g.retired })
}

// Meet has the router keep in touch with a group, even if it never has a call for it.
func (r *Router) Meet(id grid.GroupID) { r.do(func() { r.links.group(id).member = true }) }

// Retire makes the router ignore a group for good. Should its replicas come back, they would answer from an old
// table. Services that were last known there are looked up again.
func (r *Router) Retire(id grid.GroupID) { r.do(func() { r.links.retire(id) }) }

func (l *links) retire(id grid.GroupID) {
	g := l.group(id)
	g.retired = true
	l.suspect(g)
}

func (l *links) tend(g *group) {
	if !g.wanted {
		g.heard = l.now
	} else if g.usable() && l.limits.LongSilence.Reached(g.overdue(l.now-g.heard)) {
		l.suspect(g)
	} else if l.missing(g) {
		if l.limits.ProbeEvery.Reached(g.overdue(l.now - g.probed)) {
			l.probe(g)
		}
	} else if l.limits.CheckPathEvery.Reached(l.now - g.probed) {
		l.checkPath(g)
	}
	g.wanted = false
}

func (l *links) takeHint(g *group, from uint16, by grid.Path, hint grid.Leadership) {
	if hint.Known && hint.Index >= grid.MaxReplicas {
		return
	}
	wasUsable, claims := g.usable(), hint.Known && hint.Index == from
	if claims && g.suspect && l.limits.LongSilence.Reached(l.now-g.suspectedAt) {
		// A group that an operator has revived from old disks may be back in a lower term.
		g.leader = hint
	}
	news, rerouted := g.leader.Learn(hint), false
	if claims && g.leads(from) {
		rerouted = l.confirmPath(g, by)
	} else if hint.Known && !claims && !by.Relayed {
		l.tryRelay(g, from, hint.Index)
	}
	switch {
	case news, rerouted, g.suspect && g.leads(from) && claims:
		if !wasUsable {
			l.counts.leaders.Add(1)
		}
		g.suspect, g.heard, g.backAt = false, l.now, l.now
		if news || rerouted {
			l.sendProbe(g.path.Path, g, g.leader.Index) // its reading of this gateway's clock may be old, and so may its path here
		}
		l.regained(g)
	case g.leads(from) && !claims:
		l.suspect(g)
	}
}

// takeAnswerCount reports whether a leader's answers have been lost, by a full link or a brief cut.
func (g *group) takeAnswerCount(from uint16, count uint64) (lost bool) {
	lost = g.answerFrames[from] != count && g.leads(from)
	g.answerFrames[from] = count
	return lost
}

func (l *links) suspect(g *group) {
	if g.usable() {
		g.suspect, g.suspectedAt = true, l.now
		l.counts.leaders.Add(-1)
		l.probe(g)
	}
}

// sendFrame sends a copy, so that the buffer serves again and a frame costs one allocation.
func (l *links) sendFrame(g *group) {
	if len(g.frame) == 0 {
		return
	}
	g.frames.Note(l.cfg.Timeline, timeline.Span{Kind: timeline.CallsSent, Peer: g.id}, g.frame[1:])
	frame := g.frame
	if cap(frame) > 2*l.limits.FrameBytes.Get() {
		g.frame = nil // it is too large to keep
	} else {
		frame, g.frame = bytes.Clone(frame), frame[:0]
	}
	l.sendBy(g.path.Path, g.leaderNode(), frame)
}
