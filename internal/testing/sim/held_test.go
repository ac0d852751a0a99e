package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// These are about the copies of held messages that follow the seal (host/departure/held.go). Every scenario ends with the audit,
// which finds a call that has run twice, out of order or not at all.

// copyingHeld bounds the copies. With one byte there are none, and all that a source holds is forwarded.
func copyingHeld(bytes int, shape setup) setup {
	shape.limits = func(l *limits.Set) { l.Move.HeldCopyBytes.Set(bytes) }
	return shape
}

// The source never hears of the commit until the end, so only copies can reach the service. The first come before the
// commit, the second after it, and the third when the service has left the destination too.
func TestHeldCallsRunThoughTheSourceHasNotHeardOfTheCommit(t *testing.T) {
	scenario(t, calm(4, 3), func(s *simulation) {
		services := s.deployOn(0, 3)
		mover, caller := services[0], services[1]
		from := s.newSession(mover)
		s.outcomeOf(s.perform(from, testservice.Task{}))
		id, thaw := s.freeze(mover, 1)
		sourceHears, callerHears := s.cutLinks(grid.Registry, 0), s.cutLinks(grid.Registry, 3)
		client, relayed := s.perform(from, testservice.Task{}), s.ask(caller, relayAndWait(mover, 5))
		s.pass(50 * time.Millisecond)
		s.expect(s.loadOf(s.groups[1]).Waiting == 6 && client.outcome == nil, "the destination has %v", s.loadOf(s.groups[1]))
		thaw()
		s.expect(s.outcomeOf(client).route.Owner == 1, "the client's call ran at %v", client.outcome.route)
		s.outcomeOf(relayed)
		s.outcomeOf(s.ask(caller, relayAndWait(mover, 5)))

		s.expectDone(id)
		s.move(mover, 2)
		s.outcomeOf(s.ask(caller, relayAndWait(mover, 5)))
		s.expect(s.loadOf(s.groups[0]).Leaving == 1, "the source has heard of the commit")
		sourceHears()
		callerHears()
	})
}

func TestHeldCallsBeyondTheBoundAreForwardedInOrder(t *testing.T) {
	scenario(t, copyingHeld(1<<10, calm(3, 3)), func(s *simulation) {
		services := s.deployOn(0, 2)
		mover, caller := services[0], services[1]
		id, thaw := s.freeze(mover, 1)
		relayed := s.ask(caller, relayAndWait(mover, 100))
		s.pass(100 * time.Millisecond)
		copies := s.loadOf(s.groups[1]).Waiting
		s.expect(copies > 0 && copies < 50 && s.loadOf(s.groups[0]).Waiting == 100, "%d calls were copied", copies)
		thaw()
		s.expectDone(id)
		s.outcomeOf(relayed)
	})
}

// The second attempt gives the service the epoch that the first would have given it.
func TestCopiesOfAnAbortedMoveDoNotRunAfterTheNextAttempt(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		mover, caller := services[0], services[1]
		id, thaw := s.freeze(mover, 1)
		s.ask(caller, relayAndWait(mover, 3))
		s.expectEvent("held messages copied")
		sourceHears := s.cutLinks(grid.Registry, 0)
		s.cancelMove(id)
		s.expectAborted(id)
		thaw()
		s.expectEvent("partial copy freed")
		s.ask(caller, relayAndWait(mover, 3))
		s.expectEvent("copies of an aborted move dropped")
		sourceHears()
		s.awaitCalls()
		s.move(mover, 1)
		s.outcomeOf(s.ask(caller, relayAndWait(mover, 3)))
		s.expect(s.reached["event: copy delivered"] == 0, "a copy was delivered")
	})
}

func TestNoCopiedCallIsLostWithADestinationThatDiesBeforeTheCommit(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		mover, caller := services[0], services[1]
		id, thaw := s.freeze(mover, 2)
		s.ask(caller, relayAndWait(mover, 5))
		s.ask(mover, testservice.Task{})
		s.pass(100 * time.Millisecond)
		s.expect(s.loadOf(s.groups[2]).Waiting >= 6, "the destination has no copies")
		s.killGroup(s.groups[2])
		thaw()
		s.expectAborted(id)
		s.awaitCalls()
		s.comeBackAndGo(s.retireDead())
		s.readDiaries()
		own := s.heard(caller, grid.Replied, "") + s.heard(caller, grid.Rejected, testservice.AsAsked)
		s.expect(own == 5, "%d of 5 calls have the outcomes that the service gave", own)
	})
}

// The source never says which copy was its last. Its retirement does.
func TestCopiedCallsOutliveTheirSource(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		caller, mover := services[0], services[1]
		id, thaw := s.freeze(mover, 1)
		relayed := s.ask(caller, relayAndWait(mover, 5))
		s.pass(100 * time.Millisecond)
		s.killGroup(s.groups[2])
		thaw()
		s.outcomeOf(relayed)
		s.expectDone(id)
		s.comeBackAndGo(s.retireDead())
	})
}
