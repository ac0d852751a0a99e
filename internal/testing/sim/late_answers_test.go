package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// S962. Whoever leads two groups, the frames between them wait behind a backlog. Those of their followers don't.
func TestTheLeadDoesNotGoRoundWhileAnotherGroupsAnswersAreOnlyLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) { delayLeadersAnswers(t, seed+1) })
	}
}

func delayLeadersAnswers(t *testing.T, seed uint64) {
	scenarioWithSeed(t, seed, calm(2, 5), func(s *simulation) {
		services := s.deployOn(0, 1)
		stop := s.keepCalling(services[0], 200*time.Millisecond, relayAndWait(services[1], 1))
		s.pass(3 * time.Second)
		leading := func(id grid.NodeID) *member {
			if id.Group < 2 && s.groups[id.Group].leader() == s.groups[id.Group].members[id.Index] {
				return s.groups[id.Group].leader()
			}
			return nil
		}
		passing := false
		s.Forge = func(from, to grid.NodeID, frame []byte) []byte {
			sender := leading(from)
			if passing || from.Group == to.Group || sender == nil || leading(to) == nil {
				return frame
			}
			s.After(2*time.Second, func() {
				passing = true
				sender.life.Send(to, grid.Urgent, frame)
				passing = false
			})
			return nil
		}
		before := s.reached["event: elected"]
		s.pass(30 * time.Second)
		changes := s.reached["event: elected"] - before
		s.expect(changes <= 2, "the two groups have changed their leaders %d times", changes)
		s.Forge = nil
		stop()
	})
}
