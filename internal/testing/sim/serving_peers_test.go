package sim

import (
	"testing"
	"time"

	"meridian/internal/testing/sim/testservice"
)

// hangCheckpoints returns once each of the members is in the middle of a checkpoint that won't end until mend is called.
func (s *simulation) hangCheckpoints(members []*member) (mend func()) {
	for _, m := range members {
		m.hardware.Hung = []string{"checkpoint"}
	}
	s.pass(3 * time.Second) // the log of a few calls makes one due
	return func() {
		for _, m := range members {
			m.hardware.Hung = nil
		}
	}
}

func TestNoFollowerStopsApplyingForAPeersCatchUp(t *testing.T) {
	scenario(t, catchUpShape(1, 5, 1<<20), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		s.fill(service, 1<<20)
		s.awaitCalls()
		stop := s.keepCalling(service, 20*time.Millisecond, testservice.Task{Keys: 10, Writes: 1})
		s.pass(3 * time.Second) // for the logs to be cut
		followers := except(g.members, g.leader())
		mend := s.hangCheckpoints(followers[1:])
		before := len(s.clients.outcomes)
		s.wipe(followers[0])()
		s.expectEvent("catch-up begun")
		s.pass(3 * time.Second)
		mend()
		stop()
		s.awaitCalls()
		waited := s.longestWait(service, before)
		s.expect(waited < 250*time.Millisecond, "a call has waited %v", waited)
		s.await(waitLimit, s.unreadyReplicas)
	})
}

func TestAFollowerThatItsGroupNeedsGivesUpABackupsCut(t *testing.T) {
	scenario(t, catchUpShape(1, 3, 1<<20), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		stop := s.keepCalling(service, 20*time.Millisecond, testservice.Task{Keys: 10, Writes: 1})
		followers := except(g.members, g.leader())
		followers[0].kill()
		mend := s.hangCheckpoints(followers[1:])
		before, b := len(s.clients.outcomes), s.newBackups()
		s.After(9*time.Second, mend)
		b.mustTake()
		s.expect(s.reached["event: cut waited for a checkpoint"] > 0, "no cut has met the checkpoint")
		stop()
		s.awaitCalls()
		waited := s.longestWait(service, before)
		s.expect(waited < time.Second, "a call has waited %v", waited)
		followers[0].start()
	})
}
