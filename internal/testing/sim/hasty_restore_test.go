package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
)

// lostJustBefore is the old grid's last call. The restore begins at once, on machines whose clocks are all so far behind. Its backup is
// too old to show either.
func lostJustBefore(behind time.Duration) lostCall {
	return lostCall{afterBackup: 2*time.Minute + behind, lead: 50 * time.Second, restoredAfter: -behind}
}

func TestALostCallExpiresThoughItsGridHasOnlyJustStopped(t *testing.T) {
	resendAfterRestore(t, lostJustBefore(0))
}

// L1320.
func TestALostCallExpiresThoughAllNewClocksAreSlow(t *testing.T) {
	c := lostJustBefore(8 * time.Minute)
	c.unvouched = true
	eachWayToResend(t, c, -c.restoredAfter)
}

// eachWayToResend sends a lost call again at once, when its stamp has passed, and on a group that is newer than the restore.
func eachWayToResend(t *testing.T, c lostCall, later time.Duration) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*simulation, *service){
		"at once": nil,
		"later":   func(s *simulation, _ *service) { s.pass(later) },
		"on a new group": func(s *simulation, bank *service) {
			s.pass(later)
			s.groups = append(s.groups, s.found(1))
			s.announce(s.groups[1])
			s.await(waitLimit, s.operator.pending)
			s.move(bank, 1)
		},
	} {
		c := c
		c.meanwhile = meanwhile
		t.Run(name, func(t *testing.T) { resendAfterRestore(t, c) })
	}
}

// L1320.
func TestALostCallExpiresThoughNoWaitWasGivenTooSoon(t *testing.T) {
	c := lostJustBefore(0)
	c.noWait = true
	eachWayToResend(t, c, grid.OutcomeTTL+10*time.Second)
}

// L1320.
func TestALostCallWithAnEraNeverRunsHoweverSlowTheNewClocksAre(t *testing.T) {
	c := lostJustBefore(8 * time.Minute)
	c.withEra = true
	eachWayToResend(t, c, -c.restoredAfter)
}

func TestTwoGridsFromOneBackupTakeNoneOfEachOthersEras(t *testing.T) {
	module, engine := bankCode(t)
	scenario(t, calm(1, 3), func(s *simulation) {
		s.load = engine.Load
		address, b := s.create(module, 0)[0].address, s.newBackups()
		s.await(waitLimit, s.operator.pending)
		s.services = nil // it keeps no diary
		b.mustTake()
		era := s.asOperator(address, "total", nil).Era
		for range 2 {
			s.pass(time.Second)
			b.checkRestore(func(s *simulation) {
				s.await(waitLimit, s.unreadyReplicas)
				s.pass(5 * time.Second)
				c := router.Call{Address: []byte(address), Method: []byte("total"), Session: grid.SessionID{1}, Number: 1, FirstSent: s.TrueTime(), Eras: router.ClientsEra, Era: era}
				o := s.attemptOnce(c)
				s.expect(o.Code == code.Expired && o.Era < 1<<53, "a call with another grid's era was told %v, and the era %d", o.Code, o.Era)
				c.Session, c.Era, era = grid.SessionID{2}, o.Era, o.Era
				s.expect(s.attemptOnce(c).Code == code.Replied, "a call has not run with the era that was given")
			})
		}
	})
}

func TestCallsWithNoEraAreServedAMinuteAfterARestoreThatDidNotWait(t *testing.T) {
	resendAfterRestore(t, lostCall{noWait: true, meanwhile: func(s *simulation, bank *service) {
		s.pass(time.Minute + time.Second)
		s.expectReply(bank, "total", "", "0")
	}})
}
