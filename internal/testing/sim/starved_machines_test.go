package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// It is a fortieth of the group that showed this: its log grows by 400 kB a second, and a machine can send 3 MB a second.
func TestReturningFollowersDoNotStallALeaderWithLittleToSpare(t *testing.T) {
	shape := calm(1, 7)
	shape.tuning = func() replica.Tuning {
		tuning := smallTuning()
		tuning.KeepLogBytes = 16 << 20
		return tuning
	}
	shape.limits = func(l *limits.Set) {
		l.Consensus.BusyBytes.Set(l.Consensus.BusyBytes.Get() / 40)
		l.Consensus.BackfillRate.Set(l.Consensus.BackfillRate.Get() / 40)
		l.Consensus.MaxMessageBytes.Set(l.Consensus.MaxMessageBytes.Get() / 40)
	}
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			s.overhear(from, to, frame)
			s.Spend(time.Duration(len(frame)) * 330)
		}
		longestIn := func(d time.Duration) time.Duration {
			before := len(s.clients.outcomes)
			s.pass(d)
			return s.longestWait(c, before)
		}
		going := true
		s.often(25*time.Millisecond, func() bool { s.ask(c, largeCall(10<<10)); return going })
		whole, away := longestIn(5*time.Second), except(g.members, g.leader())[:3]
		for _, m := range away {
			m.kill()
		}
		without := longestIn(18 * time.Second)
		s.expect(max(whole, without) < time.Second, "calls waited %v in the whole group, and %v without three", whole, without)
		elections := s.reached["event: elected"]
		s.restart(away)
		after, changes := longestIn(20*time.Second), s.reached["event: elected"]-elections
		s.expect(after < 2*max(whole, without) && changes == 0, "after their return a call waited %v, and the leader changed %d times", after, changes)
		t.Logf("calls waited %v in the whole group, %v without three, and %v after their return", whole, without, after)
		s.await(25*time.Second, s.unreadyReplicas) // 15 s for each, in all
		going = false
	})
}

func TestNoCallWaitsForACheckpointThatASlowDiskHoldsUp(t *testing.T) {
	writeBesideSlowDisks(t, func(g *group) []*member { return g.members })
}

func TestNoCallWaitsForTheSlowCheckpointsOfAllFollowers(t *testing.T) {
	writeBesideSlowDisks(t, func(g *group) []*member { return except(g.members, g.leader()) })
}

// S965.
func writeBesideSlowDisks(t *testing.T, slow func(*group) []*member) {
	scenario(t, calm(1, 3), func(s *simulation) {
		services := s.deployOn(0, 0, 0, 0, 0, 0, 0, 0, 0)
		members := slow(s.groups[0])
		writeIn := func(d time.Duration) { stepIn(d, members...) }
		for _, c := range services {
			s.outcomeOf(s.ask(c, testservice.Task{}))
		}
		writeIn(3 * time.Second)
		stops := []func(){s.keepCalling(services[0], 50*time.Millisecond, testservice.Task{})}
		for _, writer := range services[1:] {
			stops = append(stops, s.keepCalling(writer, 100*time.Millisecond, testservice.Task{Keys: 1000, Writes: 10, ValueBytes: 2000}))
		}
		s.pass(12 * time.Second)
		for _, stop := range stops {
			stop()
		}
		writeIn(0)
		s.awaitCalls()
		s.expect(s.longestWait(services[0], 0) < time.Second, "a call that writes little waited %v", s.longestWait(services[0], 0))
	})
}

// S966.
func TestACatchUpAdvancesHoweverSlowItsSendersAre(t *testing.T) { catchUpFromSlowSenders(t, 3) }

// If it asked each of so many in turn, every image would lapse before its second fetch.
func TestACatchUpKeepsToOneOfManySlowSenders(t *testing.T) { catchUpFromSlowSenders(t, 7) }

func TestACopyEndsHoweverSlowItsSendersAre(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, 300<<10)
		s.awaitCalls()
		stepIn(6*time.Second, s.groups[0].members...)
		s.move(mover, 1)
		stepIn(0, s.groups[0].members...)
	})
}

func stepIn(d time.Duration, members ...*member) {
	for _, m := range members {
		m.hardware.Floor[world.Background] = d
	}
}

func catchUpFromSlowSenders(t *testing.T, replicas int) {
	scenario(t, calm(1, replicas), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		for range 10 {
			s.outcomeOf(s.ask(c, testservice.Task{Keys: 100, Writes: 10, ValueBytes: 2000}))
		}
		stop := s.keepCalling(c, 200*time.Millisecond, largeCall(10<<10))
		s.pass(25 * time.Second)
		stepIn(12*time.Second, g.members...)
		m := s.wipeFollower(g)
		stepIn(0, m)
		s.pass(10 * time.Minute)
		s.expect(m.replica.Health().CatchUpBytes > 0, "after ten minutes it has fetched nothing")
		s.expect(m.replica.Health().Ready, "after ten minutes it is not ready")
		stop()
		stepIn(0, g.members...)
	})
}
