package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/testing/sim/testservice"
)

// The leader alone has applied the entry that lets the source free its copy, and is lost in a power cut. Two of the others
// wait at the takeover, so nothing more can be committed until they have learned that the group can do without their states.
func TestTheStableIndexOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	for first := range 4 {
		t.Run(fmt.Sprint("followers from ", first, " lack the copy"), func(t *testing.T) {
			scenario(t, calm(2, 5).withOneOldDisk(), func(s *simulation) { s.cutPowerAtTheRelease(first) })
		})
		t.Run(fmt.Sprint("followers from ", first, " lack the copy, and an operator vouches"), func(t *testing.T) {
			scenario(t, calm(2, 5), func(s *simulation) { s.cutPowerAtTheRelease(first) })
		})
	}
}

// In the same plot, two replicas count at once after the power cut. The two that wait at the takeover give up their states
// a little later, and must still be admitted. Whether they were once depended on the delays: 3 seeds of 60 left the group waiting.
func TestAPowerCutIsOutlivedByReplicasThatMustThenFetchAState(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{4, 19, 27, 34, 43, 49} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			scenarioWithSeed(t, seed, calm(2, 5).withOneOldDisk(), func(s *simulation) { s.cutPowerAtTheRelease(int(seed % 4)) })
		})
	}
}

// cutPowerAtTheRelease restarts a group of five without its leader. Two followers, from first on, lack the copy.
func (s *simulation) cutPowerAtTheRelease(first int) {
	mover, g := s.deployOn(0)[0], s.groups[1]
	followers := except(g.members, g.leader())
	_, allowFreeze := s.checkWithout(mover, followers[first], followers[(first+1)%4])
	s.watch.promptly = phaseSettled
	s.when(phaseSettled, func(*sighting) { s.cutPower(g.members) })
	allowFreeze()
	s.awaitEvents("old copy freed", 5)
	s.MendAll()
	for _, m := range followers {
		m.start()
	}
	if !s.setup.oneOldDisk {
		s.trustDisks(g)
	}
	s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
}

// After a power cut a bare majority has caught up, and the others have the log but wait at a takeover. Then the leader is lost.
func TestALeaderMayBeLostOnceTheLogsHaveCaughtUpAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5, 7} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			scenario(t, calm(2, replicas), func(s *simulation) {
				mover, g := s.deployOn(0)[0], s.groups[1]
				lacking := except(g.members, g.leader())[:replicas/2]
				holders := except(g.members, lacking...)
				_, allowFreeze := s.checkWithout(mover, lacking...)
				allowFreeze()
				s.awaitEvents("waited for a copy", len(lacking))
				s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
				s.pass(100 * time.Millisecond) // so that every disk says that the takeover is committed
				s.cutPower(g.members)
				s.restart(g.members)
				s.await(waitLimit, func() string {
					waits := func(m *member) bool { return !m.admitted }
					return unless(!slices.ContainsFunc(holders, waits) && slices.Contains(holders, g.leader()), "the holders don't count yet")
				})
				s.pass(100 * time.Millisecond) // for the leader's word to reach the others
				for _, m := range lacking {
					s.expect(!m.admitted && s.reached["event: catch-up begun"] == 0, "replica %v doesn't wait at the takeover", m.id)
				}
				leader := g.leader()
				leader.kill()
				leader.regain = func() {}
				s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
			})
		})
	}
}

// The leader alone has applied the takeover. One follower lacks the copy, and the log has left the other behind.
// The source and the logs must keep all that those two would need.
func TestATakeoverThatOnlyTheLeaderHasAppliedFreesNothing(t *testing.T) {
	shape := calm(2, 3)
	shape.tuning = shortLog
	shape.limits = func(l *limits.Set) { l.Move.LingerTime.Set(time.Millisecond) }
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		mover, resident, leader, lacking := services[0], services[1], g.leader(), s.follower(g)
		s.fill(resident, 100<<10)
		_, allowFreeze := s.checkWithout(mover, lacking)
		s.cutOff(except(g.members, leader, lacking)[0])
		s.outrunLog(resident)
		allowFreeze()
		s.expectEvent("destination took over")
		stop := s.keepCalling(resident, 5*time.Millisecond, testservice.Task{Keys: 100, Writes: 5, ValueBytes: 100})
		s.pass(15 * time.Second)
		stop()
		s.expect(s.reached["event: catch-up begun"] == 0, "a replica gave up a state that its group may need")
		s.wipe(leader)()
		s.MendAll()
		s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
	})
}
