package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// The service has one outcome to keep, and all the room that it could want.
func TestAClientThatWasCutOffForLongStillGetsItsOutcome(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		first := s.ask(s.deployOn(0)[0], testservice.Task{})
		s.outcomeOf(first)
		s.Leap(7 * time.Minute)
		s.pass(5 * time.Second)
		said := s.resend(first)
		s.expect(said == code.Replied, "a resend after 7 minutes is told %v", said)
	})
}

// The groups of the caller and of the callee are sound throughout.
func TestAnOutcomeOutlivesTheGroupThatWasToPassItOn(t *testing.T) {
	retireSourceOfHeldCalls(t, copyingHeld(1, calm(3, 3)), 200*time.Millisecond)
}

// No held call has been copied, and the callee's shelves have no room. This replaces TestCallsThatADeadGroupHeldEndWhenItIsRetired, in which outcomes were lost.
func TestAnOutcomeThatItsCalleeHadNoRoomForOutlivesThatGroupToo(t *testing.T) {
	retireSourceOfHeldCalls(t, withNoCopies(), 200*time.Millisecond)
}

// The source and the destination are sound, and in touch with each other.
func TestAFrozenServiceDoesNotWaitForARegistryThatIsDown(t *testing.T) {
	if knownbug.Open(t, "P11", `the service is still frozen`) {
		return
	}
	scenario(t, calm(2, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		_, thaw := s.freeze(c, 1)
		restart := s.cutPower(s.registry.members)
		thaw()
		held := s.ask(c, testservice.Task{})
		s.pass(3 * time.Minute)
		s.expect(held.outcome != nil, "the service is still frozen")
		restart()
	})
}

// The registry goes down while the source still takes it for reachable. It gives no answer, so the service is never frozen.
func TestAServiceIsNotFrozenJustAfterTheRegistryWentDown(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.fill(c, 100<<10)
		stop := s.keepCalling(c, 10*time.Millisecond, testservice.Task{})
		var restart func()
		s.watch.promptly = phaseChecked
		s.when(phaseChecked, func(*sighting) { restart = s.cutPower(s.registry.members) })
		id := s.startMove(c, 1)
		s.awaitPhase(id, phaseChecked)
		for range 100 {
			s.expectServed(c, testservice.Task{Writes: 1}, 100*time.Millisecond)
			s.pass(100 * time.Millisecond)
		}
		s.expect(s.reached["event: source frozen"] == 0, "the service has been frozen")
		stop()
		restart()
		s.expectDone(id)
	})
}

// runAhead has some sessions call a service while all clocks are two days ahead, and puts those right after a while.
func (s *simulation) runAhead(c *service, sessions int, lasting time.Duration) {
	s.setClocks(twoDays, s.firstClocks(3)...)
	s.pass(believed)
	for range sessions {
		from := s.newSession(c)
		from.skew = twoDays
		s.expect(s.outcomeOf(s.perform(from, testservice.Task{})).status == grid.Replied, "a call has not run")
	}
	for range 4 {
		s.Leap(lasting / 4)
		s.pass(5 * time.Second)
	}
	s.setClocks(0, s.firstClocks(3)...)
	s.pass(believed)
}

func (s *simulation) expectFreshCallServed(c *service) {
	o := s.outcomeOf(s.ask(c, testservice.Task{}))
	s.expect(o.status != grid.Expired, "a fresh call is told expired, though all clocks are right again")
	s.expect(o.status == grid.Replied, "%v has status %d", o, o.status)
}

// noMemoryForRecords is a group whose services have only their reserves, as when neighbours have filled its pool.
func noMemoryForRecords() setup {
	shape := calm(1, 3)
	shape.limits = func(l *limits.Set) { l.Host.RecordBytes.Set(1) }
	return shape
}

// It has no room for marks either, which would hide that it had forgotten.
func TestAFullPoolMakesNoSmallServiceForgetOnAWrongClock(t *testing.T) {
	shape := calm(1, 3)
	shape.limits = func(l *limits.Set) {
		l.Host.RecordBytes.Set(1)
		l.Host.HistoryBytes.Set(1)
	}
	scenario(t, shape, func(s *simulation) {
		c := s.deployOn(0)[0]
		s.runAhead(c, 10, time.Hour)
		s.expectFreshCallServed(c)
	})
}

// The other side of that choice: a service that is short of room doesn't keep its sessions for as long again as an outage lasted.
func TestAServiceThatIsShortOfRoomForgetsItsSessionsAfterAnOutage(t *testing.T) {
	scenario(t, noMemoryForRecords(), func(s *simulation) {
		c := s.deployOn(0)[0]
		restart := s.cutPower(s.groups[0].members)
		s.Leap(twoDays)
		restart()
		s.pass(believed)
		for range 3 {
			for range 60 { // the reserve holds 128
				s.expectServed(c, testservice.Task{}, time.Second)
			}
			for range 2 {
				s.Leap(grid.SessionTTL)
				s.pass(5 * time.Second)
			}
		}
	})
}

func TestFreshCallsAreServedOnceClocksAreRightAgain(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.runAhead(c, 1, 36*time.Hour)
		s.expectFreshCallServed(c)
	})
}

func TestAServiceThatIsShortOfRoomServesOnceClocksAreRightAgain(t *testing.T) {
	scenario(t, noMemoryForRecords(), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.runAhead(c, 100, time.Hour)
		s.expectFreshCallServed(c)
	})
}

func TestFreshCallsAreServedAfterAMoveOnceClocksAreRightAgain(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.runAhead(c, 20, 36*time.Hour)
		s.move(c, 1)
		s.expectFreshCallServed(c)
	})
}

// The marks of 20 sessions fit.
func TestAServiceWhoseMarksOverflowedServesOnceClocksAreRightAgain(t *testing.T) {
	scenario(t, withShelves(1<<10, calm(1, 3)), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.runAhead(c, 100, 36*time.Hour)
		s.expectFreshCallServed(c)
	})
}
