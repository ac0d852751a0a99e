package router

import (
	"testing"

	"meridian/internal/protocol/grid"
)

// turnAwayAt has a group say that it owns the service by this route, and that an attempt needs an era.
func (s *script) turnAwayAt(route grid.Route, c grid.ClientCall) {
	a := grid.Answer{Service: c.To, Number: c.Number, Attempt: c.Attempt, Status: grid.Expired, Route: route, Era: 70}
	s.receive(node(route.Owner, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
}

func (s *script) announceDeparture(from grid.GroupID, route grid.Route) {
	a := grid.Answer{Service: 'a', Status: grid.Moved, Route: route}
	s.receive(node(from, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
}

func TestAMoveLeavesNoCallInDoubtThatTheNextOwnerHasTurnedAway(t *testing.T) {
	for name, move := range map[string]func(s *script, carried grid.ClientCall){
		"after it was named": func(s *script, carried grid.ClientCall) {
			s.announceDeparture(0, moved)
			s.turnAwayAt(moved, carried)
		},
		"before it was named": func(s *script, carried grid.ClientCall) {
			s.turnAwayAt(moved, carried)
			s.wantOutcomes("")
			s.announceDeparture(0, moved)
		},
		"twice before it was named": func(s *script, carried grid.ClientCall) {
			s.lead(node(0, 0), 0, 2)
			s.turnAwayAt(moved, carried)
			s.turnAwayAt(moved, s.wantEras("[0]")[0])
			s.announceDeparture(0, moved)
		},
		"before the call could be sent there": func(s *script, carried grid.ClientCall) {
			s.lead(node(1, 0), 1, 1)
			s.announceDeparture(0, moved)
			s.wantEras("[]")
			s.turnAwayAt(moved, carried)
			s.lead(node(1, 0), 0, 2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.callWith(Call{Number: 2, Eras: ClientsEra})
			move(s, s.wantEras("[0]")[0])
			for _, f := range s.take(grid.FrameCalls) {
				s.turnAwayAt(moved, s.decode(f.frame)[0])
			}
			s.passLed(2 * s.tracker.closingWait())
			s.wantOutcomes("2:stale_era")
		})
	}
}

func TestARefusalCountsOnlyIfTheServiceMovesToItsGroup(t *testing.T) {
	s := newScript(t, func(c *Config) { c.Groups = 3 })
	s.lead(node(2, 0), 0, 1)
	s.callWith(Call{Number: 2, Eras: ClientsEra})
	first := s.wantEras("[0]")[0]
	for range 1000 {
		s.turnAwayAt(grid.Route{Owner: 2, Epoch: moved.Epoch}, first)
	}
	if kept := len(s.resolver.byAddress["a"].unproven); kept > defaults.Router.MaxOpen.Get() {
		t.Errorf("%d refusals of one call are kept", kept)
	}
	s.announceDeparture(0, moved)
	s.turnAwayAt(moved, s.wantEras("[0]")[0])
	s.passLed(2 * s.tracker.closingWait())
	s.wantOutcomes("2:timeout")
}
