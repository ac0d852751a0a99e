package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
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
