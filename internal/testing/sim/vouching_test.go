package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
)

// callWithNoEra returns a fresh one.
func (s *simulation) callWithNoEra(address, method, body string) router.Call {
	return router.Call{
		Address: []byte(address), Method: []byte(method), Body: []byte(body), Session: grid.SessionID{s.Rand.Uint64()}, Number: 1, FirstSent: s.TrueTime(),
	}
}

// expectDistrust has a fresh call refused for want of an operator's word, and returns it.
func (s *simulation) expectDistrust(address, when string) router.Call {
	c := s.callWithNoEra(address, "deposit", "ann 1")
	o := s.attemptOnce(c)
	s.expect(o.Code == code.Expired && strings.Contains(string(o.Body), "meridian trust-clocks"), "%s, a call with no era was told %v %q", when, o.Code, o.Body)
	return c
}

func (s *simulation) expectTotal(address, want string) {
	o := s.attemptOnce(s.callWithNoEra(address, "total", ""))
	s.expect(o.Code == code.Replied && string(o.Body) == want, "a call with no era was told %v %q, and not %q", o.Code, o.Body, want)
}

// L1320.
func TestARestoredGridRunsNoCallWithoutAnEraUntilItsClocksAreVouchedFor(t *testing.T) {
	resendAfterRestore(t, lostCall{unvouched: true, lead: 50 * time.Second, meanwhile: func(s *simulation, bank *service) {
		s.await(waitLimit, s.unreadyReplicas)
		s.pass(2 * grid.OutcomeTTL)
		s.expectDistrust(bank.address, "long after the restore")

		s.groups = append(s.groups, s.found(1))
		s.announce(s.groups[1])
		s.await(waitLimit, s.operator.pending)
		s.move(bank, 1)
		s.newBackups().mustTake()
		for _, g := range []*group{s.registry, s.groups[1]} {
			s.killGroup(g)
			s.restart(g.members)
		}
		s.await(waitLimit, s.unreadyReplicas)
		refused := s.expectDistrust(bank.address, "after a move, a backup and a restart")

		s.expect(s.trustClocks() == 0, "calls must wait, so long after the restore")
		s.pass(time.Second)
		s.expect(s.attemptOnce(refused).Code == code.Expired, "a call has run that had expired")
		s.expectTotal(bank.address, "0")
	}})
}

// L1320. The restoring machine's clock is behind, and the operator vouches at once for the grid's.
func TestVouchingLaterDatesTheRestoreAnew(t *testing.T) {
	resendAfterRestore(t, lostCall{unvouched: true, lead: 50 * time.Second, restorersSkew: -time.Hour, meanwhile: func(s *simulation, bank *service) {
		s.await(waitLimit, s.unreadyReplicas)
		s.pass(s.trustClocks() + time.Second)
		s.expectTotal(bank.address, "0")
	}})
}

func TestVouchingAgainUndoesAWordForAClockThatWasAhead(t *testing.T) {
	resendAfterRestore(t, lostCall{lead: 50 * time.Second, restorersSkew: 24 * time.Hour, meanwhile: func(s *simulation, bank *service) {
		s.await(waitLimit, s.unreadyReplicas)
		o := s.attemptOnce(s.callWithNoEra(bank.address, "total", ""))
		s.expect(o.Code == code.Expired, "a call from before the restore's time was told %v", o.Code)
		s.pass(s.trustClocks() + time.Second)
		s.expectTotal(bank.address, "0")
	}})
}

// L1320. All clocks are behind at the moment of the revival.
func TestARevivedServiceRunsNoCallWithoutAnEraUntilItsClocksAreVouchedFor(t *testing.T) {
	module, engine := bankCode(t)
	scenario(t, calm(4, 3), func(s *simulation) {
		s.load = engine.Load
		banks, b := s.create(module, 0, 3, 2), s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // they keep no diaries
		survivor, bank, second := banks[0], banks[1], banks[2]
		b.mustTake()
		plain, withEra := s.callWithNoEra(bank.address, "deposit", "ann 5"), s.callWithNoEra(bank.address, "deposit", "ann 7")
		withEra.Eras, withEra.Era = router.ClientsEra, s.asOperator(bank.address, "total", nil).Era
		resend := func(want ...code.Code) {
			for _, c := range []router.Call{plain, withEra} {
				o := s.attemptOnce(c)
				s.expect(slices.Contains(want, o.Code), "the call %q was told %v %q", c.Body, o.Code, o.Body)
			}
		}
		resend(code.Replied)
		s.killGroup(s.groups[3])
		clocks := clocksOf(s.members()...)
		for _, g := range s.gateways {
			clocks = append(clocks, &g.hardware)
		}
		s.setClocks(-4*time.Minute, clocks...)
		s.pass(30 * time.Second)

		dead := b.retireLast()
		s.setClocks(0, clocks...)
		s.pass(30 * time.Second)
		b.loadServicesOf(dead)
		s.expectReply(bank, grid.MethodResume, "", grid.RevivalOver)
		resend(code.Expired, code.StaleEra)
		bank.doomed, s.services = true, []*service{bank} // so that its moves may begin at its heir
		s.move(bank, 0)
		s.move(bank, 1)
		s.expectDistrust(bank.address, "after a move")
		s.expectTotal(survivor.address, "0")

		s.pass(s.trustClocks() + time.Second)
		resend(code.Expired, code.StaleEra)
		s.expectTotal(bank.address, "0")

		s.killGroup(s.groups[2])
		b.reviveLast()
		s.expectReply(second, grid.MethodResume, "", grid.RevivalOver)
		s.expectDistrust(second.address, "after a second revival")
		s.expectTotal(bank.address, "0")
	})
}
