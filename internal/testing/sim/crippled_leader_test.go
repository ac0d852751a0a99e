package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// The leader has lost some of its links, and at most one follower has failed. The others have stayed up, are a majority, and
// are all in touch with each other. The leader can't commit, and must let them elect.
func TestALeaderThatHearsAMajorityButCannotCommitStepsDown(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		bothWays bool
		promised time.Duration // for the leader to give way
		fail     func(s *simulation, leader, follower *member)
	}{
		{"cut both ways, and a follower dies", true, time.Second, func(_ *simulation, _, m *member) { m.kill() }},
		{"cut both ways, and a follower restarts", true, 3 * time.Second, func(_ *simulation, _, m *member) { m.kill(); m.start() }},
		{"cut both ways, and a follower is wiped", true, 3 * time.Second, func(s *simulation, _, m *member) { s.wipe(m)() }},
		{"cut both ways, and a follower has no space for its log", true, 20 * time.Second, func(s *simulation, _, m *member) {
			m.fill(0, 1)
			s.repairAfter(time.Hour, func() { m.disk.SetFree(simdisk.Capacity) })
		}},
		{"cut one way, and a follower dies", false, time.Second, func(_ *simulation, _, m *member) { m.kill() }},
		{"cut one way, and it stops hearing a follower", false, time.Second, func(s *simulation, leader, m *member) {
			s.sever(func(from, to grid.NodeID) bool { return from == m.id && to == leader.id })
		}},
	} {
		for _, replicas := range []int{5, 7} {
			t.Run(fmt.Sprintf("%s, of %d", c.name, replicas), func(t *testing.T) {
				scenario(t, calm(1, replicas), func(s *simulation) {
					keeper, g := s.deployOn(0)[0], s.groups[0]
					leader := g.leader()
					followers := except(g.members, leader)
					beyond := func(id grid.NodeID) bool {
						return slices.ContainsFunc(followers[replicas/2:], func(m *member) bool { return m.id == id })
					}
					s.sever(func(from, to grid.NodeID) bool {
						return from == leader.id && beyond(to) || c.bothWays && to == leader.id && beyond(from)
					})
					s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))

					c.fail(s, leader, followers[0])
					began := s.Now()
					s.pass(time.Second)
					s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
					s.expect(s.Now()-began < c.promised+time.Second, "the group served again only after %v", s.Now()-began)
				})
			})
		}
	}
}

// Every commit needs the slow disk. So would an election, which doesn't wait that long for a vote.
func TestALeaderWhoseCommitsAreOnlySlowStays(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		followers := except(g.members, g.leader())
		followers[0].kill()
		followers[1].kill()
		followers[2].hardware.Drag[world.Sync] = 8 * time.Second
		for range 10 {
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		}
	})
}

// The leader commits with a bare majority, of which one can't reach the source. Any other replica would have enough copiers.
func TestALeaderThatHearsTooFewCopiersGivesWay(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{5, 7} {
		for _, bytes := range []int{100 << 10, 1 << 20} {
			t.Run(fmt.Sprintf("%d replicas, %d bytes", replicas, bytes), func(t *testing.T) {
				scenario(t, calm(2, replicas), func(s *simulation) {
					mover, g := s.deployOn(0)[0], s.groups[1]
					s.fill(mover, bytes)
					s.awaitCalls()
					leader := g.leader()
					followers := except(g.members, leader)
					s.sever(func(from, to grid.NodeID) bool {
						return from == leader.id && among(followers[replicas/2:], to) || from == followers[0].id && to.Group == 0
					})
					s.pass(time.Second)
					s.move(mover, g.id)
				})
			})
		}
	}
}

// S602: here it is the leader itself that gets no page from the source.
func TestALeaderThatCannotCopyAndHearsTooFewCopiersGivesWay(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		leader := g.leader()
		beyond := except(g.members, leader)[2:]
		s.sever(func(from, to grid.NodeID) bool { return from == leader.id && among(beyond, to) })
		s.pass(time.Second)
		s.Forge = func(from, _ grid.NodeID, frame []byte) []byte {
			if from == leader.id && frame[0] == byte(grid.FrameFetch) {
				return frame[:1] // which gets no answer
			}
			return frame
		}
		s.move(mover, g.id)
		s.Forge = nil
	})
}

// Here the others are dead, so no leader would do better. Trying them must neither put off the abort nor hold up calls.
func TestAMoveThatNoLeaderHasCopiersForIsAborted(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		s.fill(services[0], 100<<10)
		s.awaitCalls()
		followers := except(g.members, g.leader())
		followers[1].kill()
		followers[2].kill()
		s.sever(func(from, to grid.NodeID) bool { return from == followers[0].id && to.Group == 0 })
		s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(services[0], g.id)}})
		for began := s.Now(); s.Now()-began < 33*time.Second; s.pass(100 * time.Millisecond) {
			s.expectServed(services[1], testservice.Task{Writes: 1}, time.Second)
		}
		s.expect(len(s.listMoves(&apiv1.ListMovesRequest{Active: true})) == 0, "the move has not been aborted")
	})
}
