package sim

import (
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

// S531: a distant follower could keep up by fetching copies side by side. But once a move has left it behind, it learns of each
// further one only when it has passed the takeovers before it.
func TestAFollowerThatWasLeftBehindDoesNotLoseGroundWhileMovesKeepComing(t *testing.T) {
	leaveAFollowerBehind(t, 200, 400*time.Millisecond, 5*time.Second, func(*limits.Set) {})
}

func TestAFollowerThatFetchesAheadNeedsNoGraceForAVerification(t *testing.T) {
	slow.Only(t)
	leaveAFollowerBehind(t, 250, 400*time.Millisecond, 5*time.Second, func(l *limits.Set) { l.Replica.ApplyGrace.Set(time.Millisecond) })
}

func TestAFollowerWhoseCopiesTakeManySecondsDoesNotLoseGround(t *testing.T) {
	slow.Only(t)
	leaveAFollowerBehind(t, 200, 1500*time.Millisecond, 20*time.Second, func(*limits.Set) {})
}

// There a new service's space depends on the state. If a copy's did, one that is fetched ahead of the machine could be put in the wrong place.
func TestAFollowerAmongManyModulesFetchesNoCopyIntoTheWrongSpace(t *testing.T) {
	leaveAFollowerBehind(t, 60, 1500*time.Millisecond, 20*time.Second, func(l *limits.Set) { l.Host.ManyModules.Set(1) })
}

func TestAFollowerAmongManyModulesWhoseCopiesTakeManySecondsDoesNotLoseGround(t *testing.T) {
	slow.Only(t)
	leaveAFollowerBehind(t, 200, 1500*time.Millisecond, 20*time.Second, func(l *limits.Set) { l.Host.ManyModules.Set(1) })
}

// S641: no move waits for a replica that has yet to catch up after a restart.
func TestAReturningFollowerCatchesUpWhileMovesKeepComing(t *testing.T) {
	slow.Only(t)
	const services, step = 300, 150 * time.Millisecond
	shape := calm(2, 5)
	shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1 << 10) }
	scenario(t, shape, func(s *simulation) {
		g, movers := s.groups[1], s.deployOn(make([]grid.GroupID, services)...)
		for _, c := range movers {
			s.fill(c, 4<<10)
			s.awaitCalls()
		}
		follower := s.follower(g)
		follower.hardware.Latency = 400 * time.Millisecond
		restart := s.killOne(follower)
		for i, c := range movers {
			s.After(time.Duration(i)*step, func() {
				s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, g.id)}}, func(*apiv1.OrderResponse) {})
			})
		}
		s.pass(5 * time.Second)
		restart()
		s.await(25*time.Second, s.unreadyReplicas)
		for lag, end := s.lagOf(follower), s.Now()+services*step; s.Now() < end; s.pass(step) {
			s.expect(lag() < time.Second, "the follower is ready, but a second behind")
		}
	})
}

func leaveAFollowerBehind(t *testing.T, services int, latency, most time.Duration, lower func(*limits.Set)) {
	const step = 100 * time.Millisecond
	shape := calm(2, 5)
	shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1 << 10); lower(l) }
	scenario(t, shape, func(s *simulation) {
		g, movers := s.groups[1], s.deployOn(make([]grid.GroupID, services)...)
		for _, c := range movers {
			s.fill(c, 4<<10)
			s.awaitCalls()
		}
		defer s.keepCalling(s.deployOn(1)[0], 50*time.Millisecond, testservice.Task{})()
		follower := except(g.members, g.leader())[0]
		follower.hardware.Latency = latency
		began, longest := s.Now(), time.Duration(0)
		for i, c := range movers {
			s.After(time.Duration(i)*step, func() {
				s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, g.id)}}, func(*apiv1.OrderResponse) {})
			})
		}
		lag := s.lagOf(follower)
		for s.Now()-began < time.Duration(services)*step || len(s.listMoves(&apiv1.ListMovesRequest{Active: true})) > 0 {
			s.expect(s.Now()-began < 2*time.Minute, "the moves have not ended")
			s.pass(step)
			longest = max(longest, lag())
		}
		s.say("the moves took %v, and the follower was up to %v behind", s.Now()-began, longest)
		s.expect(s.reached["event: waited for a copy"] > 0, "the follower was not left behind")
		s.expect(longest < most, "the follower fell %v behind", longest)
	})
}

// lagOf returns what tells, if it is called often, how long ago the leader was where a follower is.
func (s *simulation) lagOf(follower *member) func() time.Duration {
	type mark struct {
		index uint64
		at    time.Duration
	}
	var reached []mark // by the leader
	return func() time.Duration {
		reached = append(reached, mark{s.awaitLeader(follower.group).replica.Health().Applied, s.Now()})
		if i := slices.IndexFunc(reached, func(m mark) bool { return m.index > follower.replica.Health().Applied }); i >= 0 {
			return s.Now() - reached[i].at
		}
		return 0
	}
}
