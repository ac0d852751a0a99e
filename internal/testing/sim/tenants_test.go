package sim

import (
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// deployForAcme makes that tenant, and gives it a private service on each of these groups.
func (s *simulation) deployForAcme(quotas *apiv1.Quotas, on ...grid.GroupID) []*service {
	s.createTenant("acme", quotas)
	s.operator.prefixes = []string{"acme:"}
	return s.deployOn(on...)
}

// tryOnce makes one attempt at a call that must not take effect, outside the audit.
func (s *simulation) tryOnce(tenant string, c *service, task testservice.Task) (result func() router.Outcome) {
	var said *router.Outcome
	task.Session, task.Number = "nobody", 1
	s.gateways[0].router.Call([]router.Call{{
		Address: []byte(c.address), Method: []byte(testservice.Method), Body: task.Encode(), Timeout: waitLimit,
		Caller: grid.NewCaller(tenant, "bob", false), Session: grid.SessionID{s.Rand.Uint64()}, Number: 1, FirstSent: s.TrueTime(),
	}}, func(o router.Outcome) { said = &o })
	return func() router.Outcome {
		s.await(waitLimit, func() string { return unless(said != nil, "a call has not ended") })
		return *said
	}
}

func (s *simulation) callsCounted(g grid.GroupID) (calls uint64) {
	for _, u := range s.groups[g].leader().ask(&control.Question{Kind: &control.Question_Usage{Usage: new(control.UsageQuestion)}}).Usage[0].Services {
		calls += u.Calls
	}
	return calls
}

func TestAServiceThatIsClosedWhileFrozenArrivesClosedAndCounted(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		c := s.deployForAcme(nil, 0)[0]
		setAudience := func(a *apiv1.Audience) { s.setAudience(c, a, func() {}) }
		setAudience(&apiv1.Audience{All: true})
		s.await(waitLimit, s.operator.pending)
		s.expect(s.tryOnce("zeta", c, testservice.Task{Ending: testservice.Reject})().Code == code.Rejected, "an open service did not run a stranger's call")

		stop := s.keepCalling(c, 5*time.Millisecond, testservice.Task{Keys: 100, Writes: 1, ValueBytes: 100})
		move, thaw := s.freeze(c, 1)
		setAudience(nil)
		s.pass(200 * time.Millisecond)
		during := s.tryOnce("zeta", c, testservice.Task{})
		s.expectEvent("call to a private service")
		thaw()
		s.expectDone(move)
		s.expect(!during().Code.Ran(), "a stranger's call has run") // this network may repeat frames, so its gateway can't be sure
		s.pass(time.Second)
		s.tryOnce("zeta", c, testservice.Task{})() // by which it learns the new row at the latest
		s.pass(100 * time.Millisecond)
		for _, o := range []router.Outcome{s.tryOnce("zeta", c, testservice.Task{})(), s.tryOnce("", c, testservice.Task{})()} {
			s.expect(o.Code == code.UnknownAddress, "a stranger was told %v", o.Code)
		}
		stop()
		s.awaitCalls()
		s.expect(s.callsCounted(0) == 0 && s.callsCounted(1) == uint64(1+len(s.clients.outcomes)),
			"%d calls have run, and the groups count %d and %d", 1+len(s.clients.outcomes), s.callsCounted(0), s.callsCounted(1))
	})
}

// A hoarder stores 600 KiB for bob. The witness would take its own lines for written once its handler had succeeded.
type hoarder struct{ sandbox.Program }

func (p hoarder) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	if string(m.Identity) == "acme:bob" {
		return 1, h.Put([]byte("hoard"), make([]byte, 600<<10))
	}
	return p.Program.Run(h, m, fuel)
}

func TestAQuotaOfBytesHoldsAcrossGroupsAndNoMoveCountsTwice(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return hoarder{p} }
		services := s.deployForAcme(&apiv1.Quotas{Bytes: new(int64(1 << 20))}, 0, 1)
		large, small, most := services[0], services[1], testservice.Task{Keys: 1 << 30, Writes: 6, ValueBytes: 100 << 10}
		s.outcomeOf(s.ask(large, most))
		stop := s.keepCalling(small, 10*time.Millisecond, testservice.Task{}) // each adds a line, and the audit allows no reject
		for _, g := range []grid.GroupID{1, 2, 0, 2} {
			s.move(large, g)
			s.pass(300 * time.Millisecond)
			o := s.tryOnce("acme", small, testservice.Task{})()
			s.expect(strings.Contains(string(o.Body), "quota of bytes"), "with the large service on group %v: %v %q", g, o.Code, o.Body)
		}
		s.delete(large)
		s.await(waitLimit, s.operator.pending)
		s.pass(300 * time.Millisecond)
		s.outcomeOf(s.ask(small, most))
		stop()
	})
}

func TestAQuotaOfCPUHoldsAcrossGroupsAndLosesNoCall(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		began, stops := s.Now(), []func(){}
		for _, c := range s.deployForAcme(&apiv1.Quotas{Cpu: new(0.05)}, 0, 1, 2) {
			stops = append(stops, s.keepCalling(c, 50*time.Millisecond, testservice.Task{Work: 2 * time.Millisecond})) // 0.04 each
		}
		s.pass(4 * time.Second)
		for _, stop := range stops {
			stop()
		}
		s.expectEvent("over the quota of CPU")
		s.awaitCalls()
		used, allowed := time.Duration(len(s.clients.outcomes))*2*time.Millisecond, (s.Now()-began+3*time.Second)/20
		s.expect(used <= allowed, "the tenant has used %v, and its quota allows %v", used, allowed)
	})
}

func TestBytesStillCountWhenTheGroupThatWroteThemIsRetired(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return hoarder{p} }
		services := s.deployForAcme(&apiv1.Quotas{Bytes: new(int64(1 << 20))}, 2, 1)
		s.outcomeOf(s.ask(services[0], testservice.Task{Keys: 1 << 30, Writes: 6, ValueBytes: 100 << 10}))
		s.move(services[0], 0)
		s.killGroup(s.groups[2])
		s.comeBackAndGo(s.retireDead())
		o := s.tryOnce("acme", services[1], testservice.Task{})()
		s.expect(strings.Contains(string(o.Body), "quota of bytes"), "%v %q", o.Code, o.Body)
	})
}
