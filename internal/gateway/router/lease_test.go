package router

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

const testLease = 10 * time.Second

// knowing has the groups that can be reached, and for each those that it knows to be retired.
type knowing map[grid.GroupID][]uint32

// newLeased is newScript with so many groups, for a router that needs a lease and has just been given one.
func newLeased(t *testing.T, groups int) *script {
	s := newScript(t, func(c *Config) { c.Groups = groups })
	s.links.ordered = s.links.ordered[:1+groups] // the script always has a group 1
	s.cfg.Lease = testLease
	s.do(s.lease.renew)
	s.passKnowing(time.Second, knowing{grid.Registry: nil, 0: nil})
	return s
}

// passKnowing lets time pass while some groups answer probes, and say which groups are retired.
func (s *script) passKnowing(d time.Duration, groups knowing) {
	for end := s.now + d; s.now < end; {
		s.pass(defaults.Router.ProbeEvery.Get())
		for _, f := range s.take(grid.FrameProbe) {
			if _, up := groups[f.to.Group]; up {
				s.lead(f.to, 0, 1)
			}
		}
		for _, f := range s.take(grid.FrameAsk) {
			if retired, up := groups[f.to.Group]; up {
				s.respond(f, &control.Report{Retired: retired})
			}
		}
	}
}

func (s *script) respond(to sentFrame, report *control.Report) {
	id, _, _ := grid.DecodeExchange(to.frame[1:])
	body, _ := proto.Marshal(report)
	s.receive(to.to, grid.AppendExchange(nil, grid.FrameResponse, id, body))
}

func TestCallsNeedTheRegistryOrMostGroups(t *testing.T) {
	for name, c := range map[string]struct {
		groups int
		up     knowing
		sent   bool
	}{
		"the registry":                 {3, knowing{0: nil, grid.Registry: nil}, true},
		"the only group":               {1, knowing{0: nil}, true},
		"most groups":                  {3, knowing{0: nil, 2: nil}, true},
		"all but a retired one":        {2, knowing{0: {1}}, true},
		"half of the groups":           {2, knowing{0: nil}, false},
		"the registry has retired it":  {3, knowing{0: nil, 1: nil, 2: nil, grid.Registry: {0}}, false},
		"one group says it is retired": {3, knowing{0: nil, 1: nil, 2: {0}}, false},
	} {
		s := newLeased(t, c.groups)
		s.passKnowing(2*testLease, c.up)
		s.call("a", 2)
		if sent := s.attempts(); (sent != "") != c.sent {
			t.Errorf("%s: sent %q", name, sent)
		}
	}
}

func TestALeaseDoesNotLapseWhenTheRegistryGoesDown(t *testing.T) {
	s := newLeased(t, 3)
	for end := s.now + 3*testLease; s.now < end; {
		if s.passKnowing(time.Millisecond, knowing{0: nil, 1: nil}); s.Stats().Unleased {
			t.Fatal("the lease has lapsed")
		}
	}
}

func TestALateAnswerGivesNoLongerLease(t *testing.T) {
	s := newLeased(t, 2)
	s.pass(testLease / renewals)
	late := s.take(grid.FrameAsk)[0]
	s.passKnowing(testLease*3/4, knowing{0: nil})
	s.respond(late, new(control.Report))
	s.passKnowing(testLease/4, knowing{0: nil})
	s.call("a", 2)
	s.wantAttempts("")
}

func TestTheRegistryOverrulesAGroupThatCallsAnotherRetired(t *testing.T) {
	s := newLeased(t, 2)
	s.passKnowing(testLease, knowing{0: nil, 1: {0}})
	s.call("a", 2)
	s.wantAttempts("")
	s.passKnowing(testLease/renewals+time.Second, knowing{0: nil, 1: {0}, grid.Registry: nil})
	if s.attempts() == "" {
		t.Error("the call is still held")
	}
}

// Groups 0 and 1 died together, and were retired while the gateway was away. It knows nothing of that, and only group 2 could tell it.
func TestMostGroupsAreNotBelievedWhenTheyHaveAllBeenRetired(t *testing.T) {
	for name, away := range map[string]func(*script){
		"restarted": func(s *script) {
			s.events, s.sent = nil, nil
			s.Router = New(s.cfg, s)
		},
		"cut off": func(s *script) { s.passKnowing(testLease, nil) },
	} {
		for _, last := range []struct {
			knows []uint32
			sent  bool
		}{{[]uint32{0, 1}, false}, {nil, true}} {
			s := newLeased(t, 3)
			away(s)
			call := func(up knowing) bool {
				s.passKnowing(2*testLease, up)
				s.call("a", 2)
				s.resolved(row("a", 0, 1))
				return s.attempts() != ""
			}
			if call(knowing{0: nil, 1: nil}) {
				t.Errorf("%s: a call went to a retired group", name)
			}
			if sent := call(knowing{0: nil, 1: nil, 2: last.knows}); sent != last.sent {
				t.Errorf("%s: when group 2 says that %v are retired, a call is sent: %v", name, last.knows, sent)
			}
		}
	}
}

// A command may ask after a group that is no part of the grid, such as one that then fails to join.
func TestAGroupThatWasOnlyAskedAfterHasNoSay(t *testing.T) {
	s := newLeased(t, 1)
	s.Leader(7, func(grid.Leadership) {})
	s.passKnowing(2*testLease, knowing{0: nil})
	s.call("b", 1)
	s.lookUpWith(map[grid.GroupID]*control.Row{0: row("b", 0, 1)})
	if s.attempts() == "" {
		t.Error("with only the registry down, no call is sent")
	}
}

// L284: a group that no gateway probes stops the time of every deferred reply in the grid.
func TestAGroupThatTheRegistryListsIsProbed(t *testing.T) {
	s := newLeased(t, 1)
	s.passKnowing(testLease, knowing{grid.Registry: nil, 0: nil})
	for end := s.now + testLease; s.now < end; {
		s.pass(defaults.Router.ProbeEvery.Get())
		for _, f := range s.take(grid.FrameProbe) {
			if f.to.Group == 7 {
				return
			}
			s.lead(f.to, 0, 1)
		}
		for _, f := range s.take(grid.FrameAsk) {
			s.respond(f, &control.Report{Groups: []uint32{0, 7}})
		}
	}
	t.Error("the group that was added has not been probed")
}
