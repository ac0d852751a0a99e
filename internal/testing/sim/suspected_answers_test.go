package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

func TestALateEraExpiresAtARevivedService(t *testing.T) {
	module, engine := bankCode(t)
	scenario(t, calm(2, 3), func(s *simulation) {
		s.load = engine.Load
		bank, b := s.create(module, 1)[0], s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary
		b.mustTake()
		s.pass(20 * time.Minute)
		era := s.asOperator(bank.address, "total", nil).Era
		lost := router.Call{
			Address: []byte(bank.address), Method: []byte("deposit"), Body: []byte("ann 5"), Session: grid.SessionID{1}, Number: 1,
			FirstSent: s.TrueTime().Add(50 * time.Second), Eras: router.ClientsEra, Era: era,
		}
		s.expect(s.attemptOnce(lost).Code == code.Replied, "the call has not run")
		s.killGroup(s.groups[1])
		b.reviveLast()
		s.expectReply(bank, grid.MethodResume, "", grid.RevivalOver)
		o := s.attemptOnce(lost)
		s.expect(o.Code == code.Expired, "the resend was told %v %q", o.Code, o.Body)
		s.expectReply(bank, "total", "", "0")
	})
}

func TestNoCallRunsThatWasRefusedForAGroupWithoutItsMajority(t *testing.T) {
	module, engine := bankCode(t)
	shape := calm(1, 3)
	shape.refusals = true
	scenario(t, shape, func(s *simulation) {
		s.load = engine.Load
		bank := s.create(module, 0)[0]
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary
		s.expectReply(bank, "total", "", "0")
		var followers []*member
		for _, m := range s.groups[0].members {
			if m != s.groups[0].leader() {
				followers = append(followers, m)
			}
		}
		s.killGroup(&group{members: followers})
		var refused, total int64
		for i := range 30 {
			c := router.Call{
				Address: []byte(bank.address), Method: []byte("deposit"), Body: fmt.Append(nil, "ann ", 1<<i), Session: grid.SessionID{uint64(i + 1)}, Number: 1,
				FirstSent: s.TrueTime(), Timeout: 2 * time.Second,
			}
			s.gateways[0].router.Call([]router.Call{c}, func(o router.Outcome) {
				s.expect(o.Code == code.Timeout || o.Code == code.Unavailable, "call %d was told %v", i, o.Code)
				if o.Code == code.Unavailable {
					refused |= 1 << i
				}
			})
			s.pass(time.Duration(i) * 30 * time.Millisecond)
		}
		s.pass(10 * time.Second)
		s.restart(followers)
		s.pass(20 * time.Second)
		_, err := fmt.Sscan(string(s.asOperator(bank.address, "total", nil).Body), &total)
		s.expect(err == nil && refused != 0 && total&refused == 0, "the calls %b were refused, and %b have run: %v", refused, total, err)
	})
}

// The same under a flood. It begins before the majority is lost, so that the gateway holds calls back, and says busy of some.
func TestNoCallOfAFloodRunsThatWasRefusedForAGroupWithoutItsMajority(t *testing.T) {
	module, engine := bankCode(t)
	shape := calm(1, 3)
	shape.refusals = true
	scenario(t, shape, func(s *simulation) {
		ran := map[string]bool{}
		s.load = func(code []byte) (sandbox.Program, error) {
			program, err := engine.Load(code)
			return programFunc(func(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
				ran[string(m.Body)] = true
				_, err := program.Run(h, m, fuel)
				return min(fuel, 5000*sandbox.FuelPerMicrosecond), err
			}), err
		}
		bank := s.create(module, 0)[0]
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary
		s.expectReply(bank, "total", "", "0")
		followers, told := except(s.groups[0].members, s.groups[0].leader()), map[code.Code]int{}
		var refused []string
		for burst := range 60 {
			switch burst {
			case 10:
				s.killGroup(&group{members: followers})
			case 50:
				s.restart(followers)
			}
			for i := range 200 {
				account := fmt.Sprint(burst, "-", i)
				c := router.Call{
					Address: []byte(bank.address), Method: []byte("deposit"), Body: fmt.Append(nil, account, " 1"), Session: grid.SessionID{uint64(burst*200 + i + 1)}, Number: 1,
					FirstSent: s.TrueTime(), Timeout: s.Between(time.Millisecond, 3*time.Second),
				}
				s.gateways[0].router.Call([]router.Call{c}, func(o router.Outcome) {
					if told[o.Code]++; o.Code.Kind() == code.Refusal {
						refused = append(refused, account)
					}
				})
			}
			s.pass(s.Between(time.Millisecond, 200*time.Millisecond))
		}
		s.pass(30 * time.Second)
		s.expect(told[code.Busy] > 0 && told[code.Unavailable] > 0 && len(ran) > 1, "the calls were told %v, and %d have run", told, len(ran))
		for _, account := range refused {
			s.expect(!ran[account+" 1"], "call %s was refused, and has run", account)
		}
	})
}

type programFunc func(sandbox.Host, *sandbox.Message, int64) (int64, error)

func (f programFunc) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	return f(h, m, fuel)
}

// A flippingHost changes one bit of a reply.
type flippingHost struct{ sandbox.Host }

func (h flippingHost) Reply(body []byte) error {
	body[len(body)-1] ^= 1
	return h.Host.Reply(body)
}

// One replica's memory is faulty.
func TestOneFaultyReplicaGivesNoWrongResultOfAQuery(t *testing.T) {
	if knownbug.Open(t, "L5564", `the same state gave 2 results`) {
		return
	}
	scenario(t, calm(1, 3), func(s *simulation) {
		var faulty *sandbox.Program // that of the first replica to run a query
		s.wrap = func(program sandbox.Program) sandbox.Program {
			return programFunc(func(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
				if m.Kind == sandbox.KindQuery && (faulty == nil || faulty == &program) {
					faulty, h = &program, flippingHost{h}
				}
				return program.Run(h, m, fuel)
			})
		}
		c, results := s.deployOn(0)[0], map[string]bool{}
		query := router.Query{Address: []byte(c.address), Method: []byte(testservice.MethodHead), Caller: c.caller(), Timeout: time.Second}
		for range 3 {
			for range 32 {
				s.gateways[0].router.Query([]router.Query{query}, func(o router.Outcome) {
					if o.Code == code.Replied {
						results[string(o.Body)] = true
					}
				})
			}
			s.pass(2 * time.Second)
		}
		s.expect(len(results) == 1, "the same state gave %d results", len(results))
	})
}
