package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/slow"
)

// S1280: a move begins every second, and a follower needs far longer for each copy. So it goes from one takeover to the next, a few seconds behind.
func TestAFollowerWhoseCopiesTakeManySecondsBecomesReadyAmidMoves(t *testing.T) {
	slow.Only(t)
	expectASlowCopierReady(t, func(*simulation, *member) {})
}

// Its leader knows it to be slow, and gives it no time for a copy.
func TestASlowCopierWithASlowDiskBecomesReadyAmidMoves(t *testing.T) {
	slow.Only(t)
	expectASlowCopierReady(t, func(s *simulation, m *member) {
		m.hardware.Floor[world.Sync] = 100 * time.Millisecond
		s.After(30*time.Second, func() {
			m.group.leader().replica.Ask(&control.Question{Kind: &control.Question_Health{Health: true}}, func(r *control.Report) {
				s.needs(len(r.GetHealth().GetSlow()) > 0)
			})
		})
	})
}

// This one can make fewer than half of the copies in their time, however many it has at once.
func TestAFollowerThatCannotCarryTheMovesBecomesReadyAmidThem(t *testing.T) {
	slow.Only(t)
	if knownbug.Open(t, "S1280", `in 1m0s the follower was ready for`) {
		return
	}
	expectASlowCopierReady(t, func(_ *simulation, m *member) { m.hardware.Throttle = 200 * time.Millisecond })
}

// It is admitted only once it has passed all takeovers.
func TestASlowCopierThatHasRestartedBecomesReadyAmidMoves(t *testing.T) {
	slow.Only(t)
	expectASlowCopierReady(t, func(s *simulation, m *member) { s.After(5*time.Second, s.killOne(m)) })
}

func expectASlowCopierReady(t *testing.T, hinder func(*simulation, *member)) {
	const services, step = 90, time.Second
	withASlowCopier(t, services, 48<<10, func(s *simulation, follower *member, movers []*service) {
		hinder(s, follower)
		for i, c := range movers {
			s.After(time.Duration(i)*step, func() {
				s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, follower.group.id)}}, func(*apiv1.OrderResponse) {})
			})
		}
		s.pass(20 * time.Second)
		var ready, longest time.Duration
		for began, unreadyAt := s.Now(), s.Now(); s.Now()-began < waitLimit; s.pass(10 * time.Millisecond) {
			if s.unreadyReplicas() != "" {
				unreadyAt = s.Now()
			} else {
				ready, longest = ready+10*time.Millisecond, max(longest, s.Now()-unreadyAt)
			}
		}
		s.say("the follower was ready for %v, and for %v on end", ready, longest)
		s.expect(longest >= 2*step && ready > waitLimit*2/3, "in %v the follower was ready for %v, and for %v on end", waitLimit, ready, longest)
		s.pass(services * step)
		for _, m := range s.allMoves() {
			s.expectDone(m.Id)
		}
	})
}

// P1640: once a move had left such a follower behind, each further one waited for it.
func TestMovesOneAfterAnotherDoNotWaitForOneSlowFollowerOfFive(t *testing.T) {
	for name, between := range map[string]func(*simulation, *member){
		"that has caught up":        func(s *simulation, follower *member) { s.await(waitLimit, follower.behind) },
		"that is at the first copy": func(*simulation, *member) {},
	} {
		t.Run(name, func(t *testing.T) {
			withASlowCopier(t, 3, 320<<10, func(s *simulation, follower *member, movers []*service) {
				for i, c := range movers {
					began := s.Now()
					s.move(c, follower.group.id)
					s.expect(s.Now()-began < time.Second, "move %d took %v", i+1, s.Now()-began)
					s.pass(2 * time.Second)
					s.expect(follower.behind() != "", "the follower was not left behind")
					between(s, follower)
				}
			})
		})
	}
}

// S1900: this follower fetches its copies in time. But it read each back in short steps, though its state machine had stopped for that.
func TestAFollowerThatWasLeftBehindReadsItsCopiesBackAtOnce(t *testing.T) {
	withASlowCopier(t, 4, 96<<10, func(s *simulation, follower *member, movers []*service) {
		follower.hardware.Latency = 0
		var unready time.Duration
		for _, c := range movers {
			s.move(c, follower.group.id)
			began := s.Now()
			s.await(waitLimit, follower.behind)
			unready += s.Now() - began
		}
		s.expect(unready < 1500*time.Millisecond, "after four moves the follower was not ready for %v in all", unready)
		s.needs(s.reached["event: waited for a copy"] > 0)
	})
}

// P1901: this follower is behind for some seconds, and then catches up by itself.
func TestMovesDoNotWaitForAFollowerThatIsAFewSecondsBehind(t *testing.T) {
	expectQuickMoves(t, 6, 160<<10)
}

// This one can't carry the moves.
func TestALongRunOfMovesDoesNotWaitForOneSlowFollowerOfFive(t *testing.T) {
	expectQuickMoves(t, 16, 320<<10)
}

func expectQuickMoves(t *testing.T, services, bytes int) {
	withASlowCopier(t, services, bytes, func(s *simulation, follower *member, movers []*service) {
		for i, c := range movers {
			began := s.Now()
			s.move(c, follower.group.id)
			s.expect(s.Now()-began < time.Second, "move %d took %v", i+1, s.Now()-began)
			s.pass(time.Second)
		}
	})
}

// behind is empty if a replica is ready, and waits at no takeover.
func (m *member) behind() string {
	h := m.replica.Health()
	return unless(h.Ready && h.WaitingFor == "", m.String())
}

// withASlowCopier has services in one group, and in another a follower that copies them slowly.
func withASlowCopier(t *testing.T, services, bytes int, run func(s *simulation, follower *member, movers []*service)) {
	shape := calm(2, 5)
	shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1 << 10) }
	scenario(t, shape, func(s *simulation) {
		movers := s.deployOn(make([]grid.GroupID, services)...)
		for _, c := range movers {
			s.fill(c, bytes)
			s.awaitCalls()
		}
		follower := s.follower(s.groups[1])
		follower.tuning.PageBytes = tinyPageBytes
		s.reboot(follower)
		s.await(waitLimit, s.unreadyReplicas)
		s.Cut(func(from, _ grid.NodeID) bool { return from == follower.id }).Only = grid.FramePass // its peers' pages are not tiny
		follower.hardware.Latency = 200 * time.Millisecond
		run(s, follower, movers)
	})
}
