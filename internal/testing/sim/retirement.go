package sim

import (
	"fmt"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// retirement takes the last group out of the grid, as the runbook says: it is drained, or else it is destroyed and its
// services are given up. The others keep moving services, and hear late of each other and of the registry.
func (s *simulation) retirement() {
	g := s.groups[len(s.groups)-1]
	s.finishMoves()
	if slices.Contains(s.servicesOn(g), s.services[0]) && !s.evacuate(g) {
		return
	}
	drained := s.Chance(0.25)
	spared := drained || len(s.servicesOn(g)) == 0 && s.Chance(0.8)
	s.operator.amend = func(o *apiv1.OrderRequest) {
		if s.spareFirst(o, g); drained {
			o.Swaps = nil
		}
		for _, m := range o.Moves {
			if m.Group == uint32(g.id) && spared {
				m.Group = 0
			}
		}
	}
	defer func() { s.operator.amend = nil }()
	if drained && !s.evacuate(g) {
		return
	}
	defer s.bustle(1)()
	if drained {
		s.retireDrained(g)
		return
	}
	defer s.jostle(s.Between(time.Second, 8*time.Second), named("cut between groups", "group cut off", "kill", "pause", "cut off", "gateway killed")...)()
	s.delayForwarding()
	s.pass(s.Between(500*time.Millisecond, 2*time.Second))
	var aim *group
	if c := pick(s.Rand, s.services...); !spared && c != s.services[0] {
		aim = g
		s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, g.id)}}, func(*apiv1.OrderResponse) {})
	}
	s.atPhase(pick(s.Rand, pick(s.Rand, phases...), phaseFrozen, phasePrepared, phaseCommitted), aim, 4*time.Second, func(*sighting) { s.destroy(g); g.destroyed = true })
	s.pass(s.Between(200*time.Millisecond, 3*time.Second))

	retire := &request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: uint32(g.id), Dead: true}}}
	s.await(s.timeoutWithDeadGroup(), func() string {
		s.abandon(g)
		if err := s.obey(retire); err != nil {
			s.pass(200 * time.Millisecond)
			return fmt.Sprintf("group %v can't be retired: %v", g.id, err)
		}
		return ""
	})
	s.count("dead group retired")
	s.pass(s.Between(time.Second, 4*time.Second))
}

// spareFirst keeps an order from taking the first service to a group: one must outlive it.
func (s *simulation) spareFirst(o *apiv1.OrderRequest, g *group) {
	first := s.services[0].address
	o.Swaps = slices.DeleteFunc(o.Swaps, func(w *apiv1.Swap) bool { return w.A == first || w.B == first })
	for _, m := range o.Moves {
		if m.Group == uint32(g.id) && m.Address == first {
			m.Group = 0
		}
	}
}

func (s *simulation) timeoutWithDeadGroup() time.Duration {
	if s.setup.drawn.values["Registry.MaxPending"] != 0 { // the deletions may have to wait for the dead group one by one
		return waitLimit + time.Duration(len(s.services))*s.shared.Registry.OwnerWait.Get()
	}
	return waitLimit
}

// cancelMovesFrom is for a dead group, for which each would take its turn at waiting.
func (s *simulation) cancelMovesFrom(g *group) {
	for _, m := range s.listMoves(&apiv1.ListMovesRequest{Active: true}) {
		if m.Source == uint32(g.id) {
			s.cancelMove(m.Id)
		}
	}
}

// abandon orders the deletion of a dead group's services.
func (s *simulation) abandon(g *group) {
	s.cancelMovesFrom(g)
	for _, c := range s.servicesOn(g) {
		if !c.doomed || c.revivals > 0 {
			s.delete(c)
		}
	}
}

func (s *simulation) surveyNow() *request.Survey {
	survey := new(request.Survey)
	s.query(&request.Query{Kind: &request.Query_Survey{Survey: &request.SurveyQuery{Services: true, Now: int64(s.TrueTime())}}}, survey)
	return survey
}

// delayForwarding has the other groups hear late of most moves, while the service calls them. So they answer by way of the
// source, which is slow to pass that on.
func (s *simulation) delayForwarding() {
	s.watch.ambushes = append(s.watch.ambushes, &ambush{phasePrepared, func(m *sighting) bool {
		i := slices.IndexFunc(s.operator.accepted, func(a *apiv1.Move) bool { return a.Id == m.move })
		j := slices.IndexFunc(s.services, func(c *service) bool { return i >= 0 && c.address == s.operator.accepted[i].Address })
		if j < 0 || s.Chance(0.2) {
			return false
		}
		for range 3 {
			s.perform(s.newSession(s.services[j]), testservice.Task{Path: []string{pick(s.Rand, s.services...).address}, Fan: 2})
		}
		s.repairAfter(s.Between(50*time.Millisecond, time.Second), s.sever(func(from, to grid.NodeID) bool {
			return from.Group == grid.Registry && to.Group < grid.Registry && to.Group != m.source && to.Group != m.destination
		}))
		s.repairAfter(s.Between(time.Second, 8*time.Second), s.sever(func(from, to grid.NodeID) bool {
			return from.Group == m.source && to.Group == m.destination
		}))
		return false
	}})
}

// obey waits for the response to a command.
func (s *simulation) obey(c *request.Command) (refusal error) {
	done := false
	s.command(c, nil, func(err error) { done, refusal = true, err })
	s.await(waitLimit, func() string { return unless(done, fmt.Sprintf("%T has no response", c.Kind)) })
	return refusal
}

// evacuate moves a group's services away, and reports whether it could: a small limit may abort every move.
func (s *simulation) evacuate(g *group) bool {
	for _, c := range s.servicesOn(g) {
		s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, pick(s.Rand, s.groups[:g.id]...).id)}}, func(*apiv1.OrderResponse) {})
	}
	s.finishMoves()
	return len(s.servicesOn(g)) == 0
}

// destroy ends a group, which must be the last, for good.
func (s *simulation) destroy(g *group) {
	s.giveUp(g)
	s.bury(g)
}

// giveUp leaves a group, which must be the last, out of all that is done and demanded from now on.
func (s *simulation) giveUp(g *group) {
	s.say("GROUP %v IS GONE", g.id)
	g.committed.forfeited = true
	s.groups, s.gone = s.groups[:g.id], append(s.gone, g)
}

func (s *simulation) bury(g *group) {
	for _, m := range g.members {
		m.kill()
		m.regain = func() {}
	}
}

// metDestroyedGroup reports whether a service has been on a group that was destroyed, or on its way there. No other
// service's messages can have been in that group's custody.
func (s *simulation) metDestroyedGroup(c *service) bool {
	return s.met(c, func(g *group) bool { return g.destroyed })
}

func (s *simulation) lostWithGroup(c *service) bool {
	return c.doomed && len(s.gone) > 0 && s.metDestroyedGroup(c)
}

func (s *simulation) met(c *service, such func(*group) bool) bool {
	return such(s.group(c.born)) || slices.ContainsFunc(s.operator.accepted, func(m *apiv1.Move) bool {
		return m.Address == c.address && such(s.group(grid.GroupID(m.Destination)))
	})
}

// retireDrained waits for what a gateway would, and then the group must be needed no more.
func (s *simulation) retireDrained(g *group) {
	drain := &request.Command{Kind: &request.Command_Drain{Drain: &apiv1.DrainRequest{Group: uint32(g.id)}}}
	if s.pass(s.Between(10*time.Millisecond, time.Second)); s.obey(drain) != nil {
		return
	}
	s.await(2*waitLimit, func() string {
		survey := s.surveyNow()
		involves := func(m *request.Moving) bool { return m.Source == uint32(g.id) || m.Destination == uint32(g.id) }
		if len(survey.Behind) > 0 || slices.ContainsFunc(survey.Moving, involves) {
			return "the registry still needs the drained group"
		}
		for _, other := range s.groups {
			leader := other.leader()
			if leader == nil {
				return fmt.Sprintf("group %v has no leader", other.id)
			}
			h := leader.ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth()
			if h == nil || slices.ContainsFunc(h.Streams, func(b *control.Backlog) bool { return other == g || grid.GroupID(b.Group) == g.id }) {
				return fmt.Sprintf("group %v has messages to or from the drained group", other.id)
			}
		}
		l := s.loadOf(g)
		return unless(l != nil && l.Waiting == 0 && l.OldCopies == 0, "the drained group still holds messages or copies")
	})
	retire := &request.Command{Kind: &request.Command_RetireGroup{RetireGroup: &apiv1.RetireGroupRequest{Group: uint32(g.id)}}}
	if s.obey(retire) == nil {
		s.destroy(g)
		s.count("drained group retired")
	}
}

// inheritances returns how often a move's service has changed owners with no move, since its last one. The registry does that to
// a deleted or revived service whose owner was destroyed, and again only if that happens to the heir too.
func (s *simulation) inheritances(m *apiv1.Move, last grid.Route, moved bool) grid.Epoch {
	services := slices.Concat(s.services, s.errandServices())
	i := slices.IndexFunc(services, func(c *service) bool { return c.address == m.Address && c.doomed })
	if len(s.gone) == 0 || i < 0 {
		return 0
	} else if !moved {
		last = grid.Route{Owner: services[i].born, Epoch: 1}
	}
	if !s.group(last.Owner).destroyed || m.Source == uint32(last.Owner) {
		return 0
	}
	most := len(s.gone) - slices.Index(s.gone, s.group(last.Owner))
	if c := services[i]; !c.deleted {
		most = min(most, c.revivals)
	}
	return grid.Epoch(max(1, min(int(m.Receipt.GetEpoch())-1-int(last.Epoch), most)))
}
