package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

const methodInVain = "nothing"

func free(*sandbox.Message) time.Duration { return 0 }

// priced makes some handlers take more fuel, and adds one that does nothing.
type priced struct {
	sandbox.Program
	work func(*sandbox.Message) time.Duration
}

func (p priced) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	var used int64
	var err error
	if string(m.Method) != methodInVain {
		used, err = p.Program.Run(h, m, fuel)
	}
	return max(used, min(fuel, p.work(m).Microseconds()*sandbox.FuelPerMicrosecond)), err
}

// callInVain calls that one, and so needs no audit. It has a session of its own.
func (s *simulation) callInVain(to *service, session uint64, done func(router.Outcome)) {
	s.gateways[0].router.Call([]router.Call{{
		Address: []byte(to.address), Method: []byte(methodInVain), Caller: to.caller(), Timeout: 10 * time.Second,
		Session: grid.SessionID{1<<32 + session}, Number: 1, FirstSent: s.TrueTime(),
	}}, done)
}

// H4207.
func TestTenantsTakeTurnsAtQueriesHoweverManyServicesTheyHave(t *testing.T) {
	scenario(t, calm(1, 1), func(s *simulation) {
		var ran []string
		s.wrap = func(p sandbox.Program) sandbox.Program {
			return priced{p, func(m *sandbox.Message) time.Duration {
				if m.Kind != sandbox.KindQuery {
					return 0
				}
				ran = append(ran, m.Self)
				return time.Millisecond
			}}
		}
		quiet := s.deployOn(0)[0]
		all := append(s.deployForAcme(nil, make([]grid.GroupID, 12)...), quiet)
		var readings []*reading
		for range 2 { // the first round finds the routes
			ran, readings = nil, nil
			for _, to := range all {
				readings = append(readings, s.read(s.gateways[0], to, time.Second))
			}
			s.expectReplies(readings...)
		}
		s.expect(slices.Contains(ran[:3], quiet.address), "the queries have run in the order %v", ran)
	})
}

// H5420.
func TestATenantsShortQueriesDoNotEachWaitForAnothersLongOne(t *testing.T) {
	scenario(t, calm(1, 1), func(s *simulation) {
		var ran string
		s.wrap = func(p sandbox.Program) sandbox.Program {
			return priced{p, func(m *sandbox.Message) time.Duration {
				switch {
				case m.Kind != sandbox.KindQuery:
					return 0
				case strings.HasPrefix(m.Self, meteredTenant+":"):
					ran += "s"
					return 0
				}
				ran += "L"
				return 2 * time.Millisecond
			}}
		}
		all := append(s.deployOn(make([]grid.GroupID, 12)...), s.deployForAcme(nil, make([]grid.GroupID, 12)...)...)
		for range 2 { // the first round finds the routes
			var readings []*reading
			ran = ""
			for _, to := range all {
				readings = append(readings, s.read(s.gateways[0], to, time.Second))
			}
			s.expectReplies(readings...)
		}
		s.expect(strings.Count(strings.Trim(ran, "L"), "L") <= 2, "the short and the long queries have run in the order %s", ran)
	})
}

// P4309.
func TestAnInstancesSlowQueriesCostItsNeighbourNoReply(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		const busy, quiet = className + "@alice", className + "@bob"
		s.load = func(code []byte) (sandbox.Program, error) {
			program, _ := testservice.LoadClass(code)
			return costly{program, busy, 20 * time.Millisecond}, nil
		}
		h := s.deployHerd(1, 1)
		s.expectReplies(h.read(quiet))
		var flood, few []*reading
		for range 50 {
			for range 8 {
				flood = append(flood, h.read(busy))
			}
			few = append(few, h.read(quiet))
			s.pass(10 * time.Millisecond)
		}
		s.expectReplies(few...)
		ends := map[code.Code]int{}
		for _, r := range flood {
			ends[s.resultOf(r).Code]++
		}
		s.expect(ends[code.Replied] > 0 && ends[code.Overloaded] > ends[code.Replied], "the flood has ended with %v", ends)
	})
}

// S4111.
func TestTopicsAreReadWhileCallsKeepATenantAtItsQuota(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program {
			return priced{p, func(*sandbox.Message) time.Duration { return 5 * time.Millisecond }}
		}
		c := s.deployForAcme(&apiv1.Quotas{Cpu: new(0.1)}, 0)[0]
		for i := range uint64(300) {
			s.callInVain(c, i, func(router.Outcome) {})
			s.pass(10 * time.Millisecond)
		}
		ofHandler, ofTopic := s.read(s.gateways[0], c, time.Second), new(reading)
		s.gateways[0].router.Query([]router.Query{{
			Address: []byte(c.address), Method: []byte(events.Method), Caller: c.caller(), Timeout: time.Second,
			Body: new(events.Request{Topic: "news", AtEnd: true}).Append(nil),
		}}, func(o router.Outcome) { ofTopic.Outcome, ofTopic.ended = o, true })
		s.expect(s.resultOf(ofHandler).Code == code.RateLimited, "a query has ended with %v", ofHandler.Code)
		s.expectReplies(ofTopic)
		s.pass(15 * time.Second)
	})
}

func TestQueriesAtSevenReplicasGetNoCallRefused(t *testing.T) {
	if knownbug.Open(t, "P4310", `calls have been refused for the queries' sake`) {
		return
	}
	scenario(t, calm(1, 7), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program {
			return costly{priced{p, free}, meteredTenant + ":s1", 20 * time.Millisecond}
		}
		services, refused := s.deployForAcme(&apiv1.Quotas{Cpu: new(0.1)}, 0, 0), 0
		s.warmUp(s.gateways[0], services[1])
		for i := range uint64(100) {
			s.callInVain(services[1], i, func(o router.Outcome) {
				if o.Code != code.Replied {
					refused++
				}
			})
			s.readMany(s.gateways[0], services[0], time.Second)
			s.pass(100 * time.Millisecond)
		}
		s.pass(15 * time.Second)
		s.expect(refused == 0, "%d calls have been refused for the queries' sake", refused)
	})
}

func TestANewSessionForWhichThereIsNoRoomIsRefusedAtOnce(t *testing.T) {
	if knownbug.Open(t, "P4308", `still waits for room`) {
		return
	}
	shape := calm(1, 1)
	shape.drawn.values = map[string]int64{"Host.RecordBytes": 64 << 10}
	scenario(t, shape, func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return priced{p, free} }
		c := s.deployOn(0)[0]
		for session := range uint64(1000) {
			var ended *router.Outcome
			s.callInVain(c, session, func(o router.Outcome) { ended = &o })
			s.pass(10 * time.Millisecond)
			if ended == nil {
				s.pass(2 * time.Second)
			}
			if ended == nil {
				s.fail("session %d still waits for room after 2 s", session)
				return
			} else if ended.Code == code.Busy {
				return
			}
		}
		s.fail("the table of sessions has not filled")
	})
}
