package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// Group 1 has yet to pass the call on to its callee's new group when group 3, which has never seen it, is retired.
func TestACallThatNoDeadGroupHasTouchedIsNotRejected(t *testing.T) {
	module, engine := bankCode(t)
	scenario(t, calm(4, 3), func(s *simulation) {
		s.load = engine.Load
		banks := s.create(module, 0, 1)
		s.await(waitLimit, s.operator.pending)
		s.services = nil // they keep no diaries
		s.atBank(banks[0], "deposit", "ann 100")
		s.atBank(banks[1], "deposit", "ann 100")
		inform := s.cutLinks(grid.Registry, 0)
		s.move(banks[1], 2)
		passOn := s.cutLinks(1, 2)
		transfer := s.call(s.newSession(banks[0]), "transfer", []byte("ann 1 "+banks[1].address+" ann"), func(*outcome) {})
		s.expectEvent("forwarded")
		inform()
		s.killGroup(s.groups[3])
		dead := s.retireDead()
		s.pass(5 * time.Second)
		passOn()
		s.expect(string(s.outcomeOf(transfer).body) == "sent", "the transfer ended with %q", transfer.outcome.body)
		s.comeBackAndGo(dead)
	})
}
