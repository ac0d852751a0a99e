package sim

import (
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// Healing everything hides each bug that only the return of one machine mends. So in most seeds some machines
// are lost for good: they stay down, paused or cut off when the other faults end, and the rest of the grid has
// to finish all its work without them. Only then do they come back.

// lossFaults are the ways in which a machine is lost.
func lossFaults() []fault {
	return []fault{
		{"killed", func(_ *simulation, m *member) func() { m.kill(); return func() {} }},
		{"without power", func(_ *simulation, m *member) func() { m.cutPower(); return func() {} }},
		{"paused", (*simulation).pause},
		{"cut off", (*simulation).cutOff},
		{"deaf", func(s *simulation, m *member) func() {
			return s.sever(func(_, to grid.NodeID) bool { return to == m.id })
		}},
		{"mute", func(s *simulation, m *member) func() {
			return s.sever(func(from, _ grid.NodeID) bool { return from == m.id })
		}},
	}
}

// loss is a fault that its repair doesn't undo.
var loss = fault{"loss", (*simulation).loseForGood}

func (s *simulation) loseForGood(m *member) func() {
	if m.lost() || !m.group.servesWithout(m) || !m.group.tolerates([]*member{m}, false) {
		return nil
	}
	how := pick(s.Rand, lossFaults()...)
	if m.regain = how.inject(s, m); !m.lost() {
		return nil
	}
	s.say("%v is %s for good", m.id, how.name)
	s.count("lost for good: " + how.name)
	return func() {}
}

// recoveryEvents mark the steps by which a group replaces its leader, or takes a replica back.
var recoveryEvents = []string{"elected", "leadership handed over", "log rebased", "catch-up begun", "catch-up done", "log caught up", "admitted"}

// loseAt is told of each event in a group. Each seed has one step of a recovery at which machines are often lost.
func (s *simulation) loseAt(g *group, event string) {
	if s.setup.losses && event == s.setup.lossAt && s.Chance(0.7) {
		s.After(0, func() {
			if s.lively {
				s.strike(loss, g, 0)
			}
		})
	}
}

func (m *member) lost() bool { return m.regain != nil }

// bringBack ends a loss. A machine that is down may then be started.
func (m *member) bringBack() {
	if regain := m.regain; regain != nil {
		m.s.say("%v is brought back", m.id)
		m.regain = nil
		regain()
	}
}

// servesWithout reports whether docs/guarantees.md promises that the group serves, once all other faults have
// ended, without its lost members and this one, which may be nil. That takes a majority that has stayed up,
// or else a majority that is about to restart and a majority and oldDisks more whose disks are good. A replica
// that is recovering counts as neither: it may be admitted by the word of one that is then lost. Once its log has
// caught up it counts as having stayed up, unless its disk was bad: the group may then lack the state that it had.
func (g *group) servesWithout(another *member) bool {
	steady, restarted, good := 0, 0, 0
	for _, m := range g.members {
		switch {
		case !m.agrees():
			return false // outvoting it may take all the others
		case m.lost() || m == another:
			continue
		case m.running() && (m.admitted || m.steady && !m.spoiled) && !m.doomed:
			steady++
		case !m.running() && m.memory == replica.Memory{}:
			restarted++
		case !m.running() && !m.spoiled: // its process is about to open it again
			steady++
		}
		if !m.spoiled {
			good++
		}
	}
	majority := grid.Majority(len(g.members))
	return steady >= majority || restarted >= majority && good >= majority+g.oldDisks
}

// outliveLosses ends all faults but the losses, and checks that the grid makes progress without those machines.
func (s *simulation) outliveLosses() {
	s.say("THE FAULTS END")
	s.watch.ambushes = nil
	for _, m := range s.members() {
		if !m.group.servesWithout(nil) {
			m.bringBack()
		} else if !m.running() && s.Chance(0.3) {
			s.loseForGood(m)
		}
	}
	s.endFaults()
	s.attend()
	for _, g := range s.allGroups() {
		// A group is at its weakest while it recovers, so further machines are lost then.
		for range s.Rand.IntN(grid.Majority(len(g.members))) {
			s.atSomeEvent(g, time.Second, func() bool { return s.strike(loss, g, 0) })
		}
	}
	s.pass(time.Second)
	s.lively = false
	if !slices.ContainsFunc(s.members(), (*member).lost) {
		return
	}
	s.checkClockRecovery()
	s.count("progress checked with machines lost")
	s.settle()
	s.startNewWork()
	s.settle()
	s.await(waitLimit, s.undrainedStreams)
	s.await(waitLimit, s.laggingReplicas)
}

// startNewWork has every service call another, and moves one, which must arrive.
func (s *simulation) startNewWork() {
	services := slices.DeleteFunc(slices.Clone(s.services), func(c *service) bool { return c.doomed })
	for _, c := range services {
		s.perform(s.newSession(c), testservice.Task{Ending: testservice.AfterCalls, Path: []string{pick(s.Rand, services...).address}, Fan: 1})
	}
	c := pick(s.Rand, services...)
	s.moveSurely(c, (c.route.Owner+1)%grid.GroupID(len(s.groups)))
}

// moveSurely orders a move that only a lowered limit may abort.
func (s *simulation) moveSurely(c *service, destination grid.GroupID) {
	var moves []*apiv1.Move
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, destination)}}, func(r *apiv1.OrderResponse) { moves = r.Moves })
	s.awaitMoves(waitLimit)
	for _, m := range s.allMoves() {
		if len(moves) == 0 || m.Id != moves[0].Id {
			continue
		}
		if m.Phase == apiv1.Phase_PHASE_DONE {
			s.count("move done with machines lost")
		} else if !s.ranInto("Registry.MaxIdle", "Registry.MaxFrozen", "Registry.MaxCompile", "Move.FollowTime", "Move.MirrorBytes") &&
			!s.overRecordLimit(m.AbortReason) {
			s.fail("no progress: move %d was aborted, though each group had a majority: %s", m.Id, m.AbortReason)
		}
	}
}
