package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// outvote keeps a service busy until its group has rebuilt the replicas that have diverged.
func (s *simulation) outvote(c *service) {
	stop := s.keepCalling(c, 5*time.Millisecond, testservice.Task{})
	s.await(waitLimit, s.unreadyReplicas)
	stop()
	s.awaitCalls()
}

// divergeLeader has the leader of group 0 alone write the stray value in one of its services.
func (s *simulation) divergeLeader(c *service) {
	s.outcomeOf(s.ask(c, testservice.Task{}))
	s.diverge(s.groups[0].leader())
	s.outcomeOf(s.ask(c, testservice.Task{}))
	s.expect(s.reached["replica diverged"] == 1, "no replica has diverged")
}

func TestADivergedLeaderGivesNoWrongAnswer(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c := s.deployOn(0)[0]
		sound := s.outcomeOf(s.ask(c, testservice.Task{Swayed: true}))
		s.divergeLeader(c)
		o := s.outcomeOf(s.ask(c, testservice.Task{Swayed: true}))
		s.expect(len(o.body) == len(sound.body), "a client has a reply that 6 of 7 replicas never gave")
		s.outvote(c)
	})
}

// Hashes come with the acknowledgements, so a leader that hears all its followers is outvoted as it commits. Here enough of
// them answer to commit the entry, and too few to outvote it.
func TestADivergedLeaderWithABareMajorityGivesNoWrongAnswer(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		sound := s.outcomeOf(s.ask(c, testservice.Task{Swayed: true}))
		away := except(g.members, g.leader())[:3]
		mend := s.sever(func(from, to grid.NodeID) bool { return among(away, from) || among(away, to) })
		g.leader().stray = stray{armed: true}
		from := s.newSession(c)
		s.perform(from, testservice.Task{})
		swayed := s.perform(from, testservice.Task{Swayed: true})
		s.pass(time.Second)
		s.expect(s.reached["replica diverged"] == 1, "no replica has diverged")
		mend()
		s.expect(len(s.outcomeOf(swayed).body) == len(sound.body), "a client has a reply that 6 of 7 replicas never gave")
		s.outvote(c)
	})
}

// The audit finds a call that has run, and that its caller never made.
func TestADivergedLeaderSendsNoWrongCall(t *testing.T) {
	scenario(t, calm(2, 7), func(s *simulation) {
		services := s.deployOn(0, 1)
		caller, callee := services[0], services[1]
		s.divergeLeader(caller)
		s.ask(caller, testservice.Task{Path: []string{callee.address}, Swayed: true}) // on a sound replica, it makes no call
		s.pass(time.Second)
		s.outvote(caller)
	})
}

func TestALeaderAndAFollowerThatGoWrongAlikeAreOutvoted(t *testing.T) {
	shape := calm(1, 7)
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		stop := s.keepCalling(c, 5*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(time.Second)
		stop()
		s.awaitCalls()
		s.pass(100 * time.Millisecond) // until all have applied those calls

		followers := except(g.members, g.leader())
		g.leader().stray, followers[0].stray = stray{armed: true}, stray{armed: true}
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		s.outvote(c)
		s.pass(time.Second)
		s.expect(s.reached["replica diverged"] == 2, "%d replicas have diverged", s.reached["replica diverged"])
		s.expect(!s.keepsStrayValue(c), "the group goes on with a value that 2 of 7 replicas wrote")
	})
}

// The sound state is only out of touch. The check of every trace finds the copy.
func TestADivergedStateIsNotCopiedWhileTheSoundOneIsOutOfTouch(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		followers := except(g.members, g.leader())
		mend := s.cutOff(followers[0])
		stop := s.keepCalling(c, 10*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(5 * time.Second) // until the log has been cut
		stop()
		for g.leader().applied%128 > 10 { // so that no audit comes in time
			s.outcomeOf(s.ask(c, testservice.Task{}))
		}
		s.divergeLeader(c)
		for range 40 { // until the wrong value is in a checkpoint
			s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
			s.pass(100 * time.Millisecond)
		}
		rejoin := s.cutOff(followers[1])
		mend()
		s.pass(30 * time.Second)
		rejoin()
		s.outvote(c)
	})
}

// The operator does as the runbook says, and keeps the leader's state.
func TestSettlingADisputeKeepsTheSoundState(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		sound, odd, _, mend := s.strandWithDivergence(true)
		mend()
		s.pass(time.Minute)
		if sound.disputed() && odd.disputed() {
			loser := except([]*member{sound, odd}, s.groups[0].leader())[0]
			loser.kill()
			loser.disk.Wipe()
			loser.spoiled = true
			loser.start()
		}
		s.outvote(s.services[0])
		s.expect(!s.keepsStrayValue(s.services[0]), "the group goes on with the wrong state")
	})
}

// The largest minority goes wrong alike, the leader among it, and the sound replicas are slow to say otherwise.
func TestAMinorityThatGoesWrongAlikeGivesNoWrongAnswer(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		sound := s.outcomeOf(s.ask(c, testservice.Task{Swayed: true}))
		followers := except(g.members, g.leader())
		for _, m := range append(followers[:2:2], g.leader()) {
			m.stray = stray{armed: true, stubborn: true}
		}
		for _, m := range followers[2:] {
			m.hardware.Drag[world.Compute] = time.Second
		}
		from := s.newSession(c)
		s.perform(from, testservice.Task{})
		s.pass(20 * time.Millisecond)
		o := s.outcomeOf(s.perform(from, testservice.Task{Swayed: true}))
		s.expect(s.reached["replica diverged"] == 3, "%d replicas have diverged", s.reached["replica diverged"])
		s.expect(len(o.body) == len(sound.body), "a client has a reply that 4 of 7 replicas never gave")
		for _, m := range followers {
			m.hardware.Drag[world.Compute] = 0
		}
		s.outvote(c)
	})
}

// The only state in touch went wrong in the very last entry, and does so whenever it runs that. The check of every trace would find a copy.
func TestALoneStateIsCopiedOnlyAsFarAsAMajorityHasHadIt(t *testing.T) {
	t.Parallel()
	shape := calm(1, 3)
	shape.tuning = shortLog
	for _, leaderIsOdd := range []bool{false, true} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint("it leads ", leaderIsOdd, ", restarts ", restarts), func(t *testing.T) {
				scenario(t, shape, func(s *simulation) {
					sound, odd, laggard, mend := s.strandLaggard(leaderIsOdd)
					odd.stray = stray{armed: true, stubborn: true}
					last := s.ask(s.services[0], testservice.Task{Writes: 1})
					for odd.stray.armed {
						s.pass(50 * time.Microsecond)
					}
					rejoin := s.cutOff(sound)
					if s.pass(10 * time.Second); restarts { // time enough for a checkpoint
						s.killOne(odd)()
					}
					mend()
					s.pass(time.Minute)
					s.expect(restarts || laggard.replica.Health().Applied > 0 && s.reached["event: catch-up done"] > 0, "the laggard has no state")
					s.expect(last.outcome == nil || s.reached["event: diverged"] > 0, "a call was answered from a disputed state")
					rejoin()
					s.expectSoundStateKept()
				})
			})
		}
	}
}

// Its peers are deaf to it, so it can't find out that it has diverged. It says how it is, and nothing of its state.
func TestAReplicaAnswersNoQuestionFromAStateWithoutWitnesses(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		odd := s.follower(g)
		resolve := &control.Question{Kind: &control.Question_Resolve{Resolve: &control.Addresses{Addresses: []string{c.address}}}}
		s.expect(len(odd.ask(resolve).GetRows().GetRows()) == 1, "a sound follower doesn't answer")
		s.diverge(odd)
		mend := s.sever(func(from, to grid.NodeID) bool { return to == odd.id && odd.stray.since != 0 })
		s.outcomeOf(s.ask(c, testservice.Task{}))
		s.expect(odd.stray.since != 0 && s.reached["event: diverged"] == 0, "the replica is not both diverged and unaware")
		s.expect(odd.ask(resolve).GetRows() == nil, "a diverged replica has answered from its state")
		s.expect(odd.ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth() != nil, "it doesn't say how it is")
		mend()
		s.outvote(c)
	})
}

// A leader cuts no image for a catch-up. When it runs that entry again, as a follower, it must not wait to.
func TestTheLogIsRunAgainPastAnEntryThatAskedForAnImage(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointBytes, t.CheckpointAge = 1<<30, time.Hour
		return t
	}
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		former := g.leader()
		s.diverge(s.follower(g))
		s.outvote(c)
		s.expectEvent("shared image pinned")
		former.replica.HandOver(func() {})
		s.pass(time.Second)
		s.cutOff(except(g.members, former, g.leader())[0])
		s.diverge(former)
		s.outcomeOf(s.ask(c, testservice.Task{}))
		s.expect(s.reached["event: log run again"] > 0, "there was no tie")
		s.MendAll()
	})
}

// A group may be retired if its leader confirms that its streams are empty. What waits for witnesses is in no stream yet.
func TestAConfirmedAnswerKnowsOfSlicesThatWaitedForWitnesses(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[0]
		s.outcomeOf(s.ask(services[0], testservice.Task{}))
		s.pass(time.Second)
		mend := s.cutLinks(0, 1)
		for _, m := range except(g.members, g.leader()) {
			m.hardware.Drag[world.Compute] = 300 * time.Millisecond
		}
		s.pass(100 * time.Millisecond)
		s.ask(services[0], relay(services[1], 1))
		s.pass(5 * time.Millisecond)
		health := g.leader().ask(&control.Question{Kind: &control.Question_Health{Health: true}, Confirmed: true}).GetHealth()
		s.expect(len(health.GetStreams()) > 0, "the leader confirms that it has nothing to send: %v", health)
		mend()
	})
}
