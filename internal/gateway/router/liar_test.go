package router

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

// The holder of a key of group 1 says that a service of group 0 has come to it. No move has been ordered.
func TestOneReplicasKeyCannotDrawAnotherGroupsCalls(t *testing.T) {
	s := newScript(t)
	lie := grid.Answer{Service: 'a', Status: grid.Moved, Route: grid.Route{Owner: 1, Epoch: 1000}}
	s.receive(node(1, 0), lie.Append([]byte{byte(grid.FrameAnswers)}))
	s.call("a", 2)
	if sent := s.attempts(); !strings.HasPrefix(sent, node(0, 0).String()) {
		t.Error("the call went to the liar:", sent)
	}
}

func TestOneReplicasKeyCannotAnswerAnotherGroupsCalls(t *testing.T) {
	for _, status := range []grid.Status{grid.Replied, grid.Rejected, grid.NoReply, grid.Expired, grid.Gap, grid.BadStamp} {
		s := newScript(t)
		s.call("a", 2)
		s.answer(1, status, home, 2)
		s.wantOutcomes("")
	}
}

// lookUpWith has each group give its row, if it has one, for as long as a lookup can last.
func (s *script) lookUpWith(rows map[grid.GroupID]*control.Row) {
	for end := s.now + 8*defaults.Router.LookupTimeout.Get(); s.now < end; s.pass(defaults.Router.TickEvery.Get()) {
		for _, f := range s.take(grid.FrameAsk) {
			if row, up := rows[f.to.Group]; up && row != nil {
				s.respond(f, &control.Report{Rows: &control.Rows{Rows: []*control.Row{row}}})
			} else if up {
				s.respond(f, new(control.Report))
			}
		}
	}
}

func TestOneReplicasKeyCannotDrawCallsByALookup(t *testing.T) {
	truth, anothersID := row("b", 0, 1), row("b", 0, 1)
	anothersID.Service = 'a'
	for _, lie := range []*control.Row{row("b", 1, 1), row("b", 1, 1000), row("b", 0, 1000), anothersID} {
		for _, second := range []grid.GroupID{grid.Registry, 2} {
			s := newScript(t, func(c *Config) { c.Groups = 3 })
			s.lead(node(2, 0), 0, 1)
			s.call("b", 1)
			s.lookUpWith(map[grid.GroupID]*control.Row{0: truth, 1: lie})
			s.wantAttempts("")
			s.lookUpWith(map[grid.GroupID]*control.Row{0: truth, 1: lie, second: truth})
			if b := s.resolver.byAddress["b"]; b.id != 'b' || b.route != home {
				t.Errorf("told %v, the router has service %d at %v", lie, b.id, b.route)
			}
		}
	}
}

func TestASilentGroupHoldsUpNoLookup(t *testing.T) {
	for silent := range grid.GroupID(3) {
		s := newScript(t, func(c *Config) { c.Groups = 3 })
		s.lead(node(2, 0), 0, 1)
		s.call("b", 1)
		for _, f := range s.take(grid.FrameAsk) {
			if f.to.Group != silent {
				s.respond(f, &control.Report{Rows: &control.Rows{Rows: []*control.Row{row("b", 0, 1)}}})
			}
		}
		s.wantAttempts("0/0@1[1]")
		s.pass(2 * defaults.Router.LookupTimeout.Get())
		if s.resolver.lookups.running != 0 {
			t.Errorf("%d lookups are running", s.resolver.lookups.running)
		}
	}
}

func TestAnAddressThatOnlyOneGroupHasIsNotUnknown(t *testing.T) {
	s := newScript(t)
	s.call("b", 1)
	s.lookUpWith(map[grid.GroupID]*control.Row{0: row("b", 0, 1), 1: nil})
	s.wantOutcomes("")
}

// The last owner and a bystander are cut off from the registry, and agree that the service has not moved.
func TestTwoGroupsThatAreBehindDoNotHideAMove(t *testing.T) {
	s := newScript(t, func(c *Config) { c.Groups = 3 })
	s.lead(node(2, 0), 0, 1)
	s.call("a", 2)
	for s.resolver.byAddress["a"].route != moved {
		if len(s.outcomes) > 0 {
			t.Fatal("the call has ended, and the service was not found:", s.outcomes)
		}
		s.passLed(time.Millisecond)
		for _, f := range s.take(grid.FrameAsk) {
			known := row("a", 0, 1)
			if f.to.Group == 1 || f.to.Group == grid.Registry {
				known = row("a", 1, 2)
			}
			s.respond(f, &control.Report{Rows: &control.Rows{Rows: []*control.Row{known}}})
		}
	}
}

// passListed lets time pass while every group is led, and the registry gives leases and this row.
func (s *script) passListed(d time.Duration, listed *control.Row, beforeAnswer func()) {
	for end := s.now + d; s.now < end; {
		s.passLed(time.Millisecond)
		for _, f := range s.take(grid.FrameAsk) {
			var q control.Question
			_, body, _ := grid.DecodeExchange(f.frame[1:])
			if proto.Unmarshal(body, &q); q.GetResolve() != nil {
				beforeAnswer()
			}
			if f.to.Group == grid.Registry {
				s.respond(f, &control.Report{Rows: &control.Rows{Rows: []*control.Row{listed}}})
			}
		}
	}
}

func newChecking(t *testing.T) *script {
	s := newScript(t)
	s.cfg.Lease = testLease
	s.do(s.lease.renew)
	s.do(func() { s.resolver.checkRoutes(0) })
	s.passListed(time.Second, row("a", 0, 1), func() {})
	return s
}

func (s *script) announce(from grid.GroupID, route grid.Route) {
	a := grid.Answer{Service: 'a', Status: grid.Moved, Route: route}
	s.receive(node(from, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
}

// The service has moved to group 1. The holder of a key of group 0 says nothing of that, or tells of another move.
func TestAFormerOwnersKeyCannotKeepAServicesCalls(t *testing.T) {
	for _, lie := range []grid.Route{home, {Owner: 0, Epoch: 2}, {Owner: 0, Epoch: 1000}, {Owner: 1, Epoch: 1000}} {
		s := newChecking(t)
		s.announce(0, lie)
		s.passListed(testLease+time.Second, row("a", 1, 2), func() {})
		s.announce(0, grid.Route{Owner: 0, Epoch: 2000})
		s.call("a", 2)
		if sent := s.attempts(); sent != "1/0@2[2]" {
			t.Errorf("told %v, the router has sent %q", lie, sent)
		}
	}
}

// The service has moved to group 1 since the last check, and the holder of a key of group 0 keeps quiet about it.
func TestAFormerOwnersKeyGetsNoCallBeforeTheNextCheck(t *testing.T) {
	if knownbug.Open(t, "H60", `a call went to the former owner`) {
		return
	}
	s := newChecking(t)
	s.passListed(time.Second, row("a", 1, 2), func() {})
	s.call("a", 2)
	if sent := s.attempts(); strings.HasPrefix(sent, "0/") {
		t.Errorf("a call went to the former owner: %s", sent)
	}
}

func TestAMoveThatOvertakesTheRegistrysAnswerIsNoLie(t *testing.T) {
	s := newChecking(t)
	s.passListed(testLease+time.Second, row("a", 0, 1), func() { s.announce(0, moved) })
	s.call("a", 2)
	s.wantAttempts("1/0@2[2]")
}
