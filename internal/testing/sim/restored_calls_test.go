package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
)

// A lostCall is one that a restore loses.
type lostCall struct {
	afterBackup       time.Duration
	lead              time.Duration // of its stamp
	restorersSkew     time.Duration
	restoredAfter     time.Duration
	unvouched, noWait bool
	withEra           bool
	meanwhile         func(restored *simulation, bank *service) // before the resend; may be nil
}

// resendAfterRestore loses a call, and sends it again.
func resendAfterRestore(t *testing.T, c lostCall) {
	module, engine := bankCode(t)
	scenario(t, calm(1, 3), func(s *simulation) {
		s.load = engine.Load
		address, b := s.create(module, 0)[0].address, s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services, b.restorersSkew, b.restoredAfter = nil, c.restorersSkew, c.restoredAfter // it keeps no diary
		b.unvouched, b.noWait = c.unvouched, c.noWait
		b.mustTake()
		s.pass(c.afterBackup)
		lost := router.Call{Address: []byte(address), Method: []byte("deposit"), Body: []byte("ann 5"), Session: grid.SessionID{1}, Number: 1, FirstSent: s.TrueTime().Add(c.lead)}
		if c.withEra {
			lost.Eras, lost.Era = router.ClientsEra, s.asOperator(address, "total", nil).Era
		}
		s.expect(s.attemptOnce(lost).Code == code.Replied, "the call has not run")
		b.checkRestore(func(s *simulation) {
			if c.meanwhile != nil {
				c.meanwhile(s, &service{address: address})
			}
			o := s.attemptOnce(lost)
			s.expect(o.Code == code.Expired, "the resend was told %v %q", o.Code, o.Body)
			fresh := router.Call{Address: lost.Address, Method: []byte("total"), Session: grid.SessionID{2}, Number: 1, FirstSent: s.TrueTime()}
			if c.unvouched || c.noWait {
				fresh.Eras = router.RoutersEra
			}
			o = s.attemptOnce(fresh)
			s.expect(o.Code == code.Replied && string(o.Body) == "0", "a fresh call was told %v %q", o.Code, o.Body)
		})
	})
}

func TestALostCallExpiresThoughItsEraIsNewerThanTheBackup(t *testing.T) {
	resendAfterRestore(t, lostCall{afterBackup: 30 * time.Second, withEra: true})
}

func TestALostCallExpiresThoughTheRestoringMachinesClockIsSlow(t *testing.T) {
	resendAfterRestore(t, lostCall{afterBackup: 30 * time.Second, restorersSkew: -5 * time.Minute, unvouched: true})
}
