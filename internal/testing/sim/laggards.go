package sim

import (
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// leaveHoldersBehind is the worst that cut links can do to a move, and too long a chain for chance to find. A minority
// of the destination can't fetch the copy. Near the end of the move the other followers fall behind, so those that
// lack the copy make the leader's majority. The commit is slow to arrive, and the log grows and is truncated.
//
// It takes a grid whose first services have just been deployed. It returns shortly before the links are mended, so the
// other faults meet a group that has yet to recover.
func (s *simulation) leaveHoldersBehind() {
	s.await(waitLimit, s.unreadyReplicas)
	g := s.groups[1]
	leader := g.leader()
	if len(s.services) < 2 || leader == nil {
		return
	}
	mover, resident, followers := s.services[0], s.services[1], except(g.members, leader)
	s.Rand.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	lacking, laggards := followers[:len(followers)/2], followers[len(followers)/2:]
	s.fill(mover, 50<<10)
	s.pass(100 * time.Millisecond)

	s.say("FAULT %v and %d more can't fetch copies", lacking[0].id, len(lacking)-1)
	withheld := s.sever(func(from, to grid.NodeID) bool {
		return to.Group == 0 && slices.ContainsFunc(lacking, func(m *member) bool { return m.id == from })
	})
	defer func() { s.repairAfter(s.Between(500*time.Millisecond, 8*time.Second), withheld) }()
	for _, m := range lacking {
		// The group would wait for the copy of a replica that it hears from.
		cut := &repair{s.cutOff(m)}
		s.when(phaseCopied, func(*sighting) { cut.make() })
		s.repairAfter(5*time.Second, cut.make)
	}

	// A replica waits some seconds at the takeover before it would give up its state.
	delay, lag := s.Between(250*time.Millisecond, 2*time.Second), s.Between(time.Second, 16*time.Second)
	sprung, over := false, false
	phase := pick(s.Rand, phaseChecked, phaseFrozen, phasePrepared, phasePrepared, phaseCommitted)
	s.when(phaseAborted, func(*sighting) { over = true })
	s.when(phase, func(*sighting) {
		if sprung = !over; sprung {
			s.fallBehind(laggards, delay+lag)
			until := s.Now() + delay + time.Second
			s.stream(resident, 5*time.Millisecond, func() bool { return s.Now() < until }, func() testservice.Task { return testservice.Task{} })
			s.repairAfter(delay, s.sever(func(from, to grid.NodeID) bool { return from.Group == grid.Registry && to.Group == g.id }))
		}
	})
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, g.id)}}, func(r *apiv1.OrderResponse) { over = over || len(r.Moves) == 0 })
	for deadline := s.Now() + 15*time.Second; !sprung && !over && s.Now() < deadline; {
		s.pass(10 * time.Millisecond)
	}
	if over = true; sprung {
		s.pass(delay + lag - s.Between(time.Millisecond, lag/2))
	}
}

// fallBehind holds some replicas back for a while.
func (s *simulation) fallBehind(laggards []*member, d time.Duration) {
	s.say("FAULT %v and %d more fall behind, for %v", laggards[0].id, len(laggards)-1, d)
	s.count("fault: holders left behind")
	for _, m := range laggards {
		s.repairAfter(d, pick(s.Rand, s.cutOff, s.cutOff, s.pause, s.slowApplying)(m))
	}
}

// slowApplying has a replica take entries as usual, and apply them late.
func (s *simulation) slowApplying(m *member) func() {
	m.hardware.Drag[world.Compute] = 2 * time.Second
	return func() { m.hardware.Drag[world.Compute] = 0 }
}

func (s *simulation) keepLogsShort() {
	s.keepRoomForRecords()
	draw := s.setup.tuning
	s.setup.tuning = func() replica.Tuning {
		t := draw()
		t.CheckpointBytes, t.KeepLogBytes = 16<<10, 1<<10
		return t
	}
}

// holdersBehindTheLog has a move commit while all who hold its copy, but the leader, are cut off for longer than a log is usually kept.
// The rest can't reach the source. Then the source and the leader go down, and the others must serve without them.
// In a larger group, one that lacks the copy may have been away throughout, and get a new base for its log just before that.
func (s *simulation) holdersBehindTheLog() {
	s.finishMoves()
	source, g := s.groups[0], s.groups[len(s.groups)-1]
	living := func(on *group) []*service {
		return slices.DeleteFunc(s.servicesOn(on), func(c *service) bool { return c.doomed })
	}
	movers, residents, leader := living(source), living(g), g.leader()
	if g == source || len(movers) == 0 || len(residents) == 0 || leader == nil {
		return
	}
	mover, resident, followers := pick(s.Rand, movers...), pick(s.Rand, residents...), s.someOf(except(g.members, leader), len(g.members)-1)
	lacking, laggards := followers[:len(followers)/2], followers[len(followers)/2:]
	write := func(d time.Duration) {
		until := s.Now() + d
		s.stream(resident, 10*time.Millisecond, func() bool { return s.Now() < until }, func() testservice.Task {
			return testservice.Task{Keys: 100, Writes: 5, ValueBytes: 100}
		})
		s.pass(d)
	}
	lost, returns := []*member{leader}, new(repair)
	if grid.Minority(len(g.members)) > 1 && s.Chance(0.6) {
		lost, laggards, returns.undo = append(lost, laggards[0]), laggards[1:], s.cutOff(lacking[0])
	}
	s.fill(mover, 100<<10)
	write(s.Between(time.Second, 3*time.Second))
	s.untilOver(s.sever(func(from, to grid.NodeID) bool { return among(lacking, from) && to.Group == source.id }))

	// The source freezes only once it has heard the registry.
	allowFreeze, back := new(repair), new(repair)
	s.untilOver(func() { allowFreeze.make(); back.make(); returns.make() })
	s.when(phaseExpect, func(*sighting) {
		allowFreeze.undo = s.sever(func(from, to grid.NodeID) bool { return from.Group == grid.Registry && to.Group == source.id })
	})
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, g.id)}}, func(*apiv1.OrderResponse) {})
	s.atPhase(phaseChecked, g, 25*time.Second, func(*sighting) {
		s.say("FAULT %v and %d more fall behind", laggards[0].id, len(laggards)-1)
		back.undo = s.sever(func(from, to grid.NodeID) bool { return among(laggards, from) || among(laggards, to) })
	})
	write(s.Between(time.Second, 3*time.Second))
	allowFreeze.make()
	s.atPhase(pick(s.Rand, phasePrepared, phaseCommitted), g, 5*time.Second, func(*sighting) { s.untilOver(s.cutPower(source.members)) })
	s.pass(s.Between(10*time.Millisecond, time.Second))
	returns.make()
	s.pass(s.Between(100*time.Millisecond, time.Second))
	for _, m := range lost {
		s.untilOver(pick(s.Rand, s.killOne, s.cutOff)(m))
	}
	back.make()
	s.expectReads(g, nil)
}
