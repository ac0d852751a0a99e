package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

// probeAddress calls an address in a grid that has one row, and whose groups answer after 10 ms unless they are down. It returns all
// that the caller sees.
func (s *script) probeAddress(address string, listed *control.Row, down ...grid.GroupID) string {
	return s.probeWith(func() { s.resendTo(address, 1) }, listed, down...)
}

func (s *script) probeWith(send func(), listed *control.Row, down ...grid.GroupID) string {
	s.sent, s.outcomes = nil, nil
	began := s.now
	for send(); len(s.outcomes) == 0 && s.now < began+2*scriptTimeout; {
		asks, probes := s.take(grid.FrameAsk), s.take(grid.FrameProbe)
		s.pass(10 * time.Millisecond)
		for _, f := range probes {
			if !slices.Contains(down, f.to.Group) {
				s.lead(f.to, 0, 1)
			}
		}
		for _, f := range asks {
			var q control.Question
			_, body, _ := grid.DecodeExchange(f.frame[1:])
			report := &control.Report{Fates: []control.Fate{control.Fate_FATE_SHUT_OUT}}
			if proto.Unmarshal(body, &q); slices.Contains(q.GetResolve().GetAddresses(), listed.Address) {
				report.Rows = &control.Rows{Rows: []*control.Row{listed}}
			}
			if !slices.Contains(down, f.to.Group) {
				s.respond(f, report)
			}
		}
		if sent := s.attempts(); sent != "" {
			return "sent to " + sent
		}
	}
	return fmt.Sprint(s.outcomes, " after ", s.now-began)
}

func wantLikeUnused(t *testing.T, listed *control.Row, down ...grid.GroupID) {
	var seen [2]string
	for i, address := range []string{listed.Address, "unused"} {
		s := newScript(t)
		s.probeAddress(listed.Address, listed)
		seen[i] = s.probeAddress(address, listed, down...)
	}
	if seen[0] != seen[1] {
		t.Errorf("with %v down, a private address gives %s, and an unused one %s", down, seen[0], seen[1])
	}
}

func neverOpened(address string) *control.Row {
	r := row(address, 0, 1)
	r.Access = &control.Access{Tenant: "acme"}
	return r
}

// K56.
func TestAPrivateAddressIsRefusedJustAsAnUnusedOne(t *testing.T) {
	for _, down := range [][]grid.GroupID{nil, {grid.Registry}, {0}, {1}, {0, grid.Registry}} {
		wantLikeUnused(t, neverOpened("b"), down...)
	}
}

func TestAServiceThatHasBeenOpenedIsFoundWithoutTheRegistry(t *testing.T) {
	s, listed := newScript(t), neverOpened("b")
	s.probeAddress("b", listed)
	listed.Access.OpenToAll = true
	if got := s.probeAddress("b", listed, grid.Registry); got != "sent to 0/0@1[1]" {
		t.Error(got)
	}
	if len(s.resolver.byAddress) != 2 {
		t.Errorf("the router keeps %d addresses", len(s.resolver.byAddress))
	}
}

func TestAnAddressThatWasOnceOpenIsRefusedJustAsAnUnusedOne(t *testing.T) {
	if knownbug.Open(t, "H1262", `a private address gives`) {
		return
	}
	wantLikeUnused(t, closed("b"), 0)
}

// H1401.
func TestAStrangersCallThatComesDuringTheFirstLookupIsNotSentToTheOwner(t *testing.T) {
	s := newScript(t)
	s.call("b", 1)
	s.pass(time.Millisecond)
	s.call("b", 2)
	for range 3 { // the groups for the address, and then they and the registry for its decoy
		s.resolved(neverOpened("b"))
	}
	s.wantAttempts("")
	s.wantOutcomes("1:unknown_address 2:unknown_address")
}

// A call that is newer than a question waits for another: the service has been opened, for the first time, between the two.
func TestACallAfterAFirstOpenIsNotRefusedByAnOlderLookup(t *testing.T) {
	for _, known := range []bool{false, true} {
		s, listed := newScript(t), neverOpened("b")
		if known {
			s.probeAddress("b", listed)
			s.sent, s.outcomes = nil, nil
		}
		s.call("b", 1)
		if !known {
			s.resolved(listed) // the groups, for the address
		}
		s.resolved(listed) // and for its decoy
		s.pass(time.Millisecond)
		s.call("b", 2)
		s.wantOutcomes("")
		s.resolved(listed) // the registry's answer, from before the open
		s.wantOutcomes("1:unknown_address")
		s.wantAttempts("")
		listed.Access.OpenToAll = true
		s.resolved(listed)
		s.wantAttempts("0/0@1[2]")
		s.wantOutcomes("")
	}
}

// S1402. Only a group that was added after the rollout has been told that an earlier build closed the service.
func TestGroupsAgreeOnARowThoughOnlyOneKnowsThatItWasOpen(t *testing.T) {
	for knows := range grid.GroupID(2) {
		s := newScript(t)
		s.call("b", 1)
		for _, f := range s.take(grid.FrameAsk) {
			listed := row("b", 0, 1)
			if f.to.Group == knows {
				listed.Access = &control.Access{WasOpen: true}
			}
			s.respond(f, &control.Report{Rows: &control.Rows{Rows: []*control.Row{listed}}})
		}
		if s.wantAttempts("0/0@1[1]"); s.resolver.byAddress["b"].access.NeverOpened() {
			t.Error("the router takes it for one that has never been open")
		}
	}
}
