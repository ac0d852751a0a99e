package sim

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/limits"
	"meridian/internal/replica"
	"meridian/internal/sim/witness"
)

// outvote keeps a service busy until its group has rebuilt the replicas that have diverged.
func (s *simulation) outvote(c *service) {
	stop := s.keepCalling(c, 5*time.Millisecond, witness.Task{})
	s.await(patience, s.unreadyReplicas)
	stop()
	s.awaitCalls()
}

// divergeLeader has the leader of group 0 alone write the stray value in one of its services.
func (s *simulation) divergeLeader(c *service) {
	s.outcomeOf(s.ask(c, witness.Task{}))
	s.diverge(s.groups[0].leader())
	s.outcomeOf(s.ask(c, witness.Task{}))
	s.expect(s.reached["replica diverged"] == 1, "no replica has diverged")
}

func TestADivergedLeaderGivesNoWrongAnswer(t *testing.T) {
	story(t, calm(1, 7), func(s *simulation) {
		c := s.deployOn(0)[0]
		sound := s.outcomeOf(s.ask(c, witness.Task{Swayed: true}))
		s.divergeLeader(c)
		o := s.outcomeOf(s.ask(c, witness.Task{Swayed: true}))
		s.expect(len(o.body) == len(sound.body), "a client has a reply that 6 of 7 replicas never gave")
		s.outvote(c)
	})
}

// The audit finds a call that has run, and that its caller never made.
func TestADivergedLeaderSendsNoWrongCall(t *testing.T) {
	story(t, calm(2, 7), func(s *simulation) {
		services := s.deployOn(0, 1)
		caller, callee := services[0], services[1]
		s.divergeLeader(caller)
		s.ask(caller, witness.Task{Path: []string{callee.address}, Swayed: true}) // on a sound replica, it makes no call
		s.pass(time.Second)
		s.outvote(caller)
	})
}

func TestALeaderAndAScribeThatGoWrongAlikeAreOutvoted(t *testing.T) {
	shape := calm(1, 7)
	shape.limits = func(l *limits.Set) { l.Replica.ScribeTerm.Set(2 * time.Second) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.ScribeAbove = 0
		return t
	}
	story(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		stop := s.keepCalling(c, 5*time.Millisecond, witness.Task{Writes: 1})
		s.expectEvent("read a transcript")
		stop()
		s.awaitCalls()
		s.pass(100 * time.Millisecond) // until all have applied those calls

		followers := except(g.members, g.leader())
		i := slices.IndexFunc(followers, func(m *member) bool { return m.mayBeScribeOf(m.applied) })
		s.expect(i >= 0, "the group has no scribe")
		g.leader().stray, followers[i].stray = stray{armed: true}, stray{armed: true}
		s.outcomeOf(s.ask(c, witness.Task{Writes: 1}))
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
	story(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		followers := except(g.members, g.leader())
		mend := s.cutOff(followers[0])
		stop := s.keepCalling(c, 10*time.Millisecond, witness.Task{Writes: 1})
		s.pass(5 * time.Second) // until the log has been cut
		stop()
		for g.leader().applied%128 > 10 { // so that no audit comes in time
			s.outcomeOf(s.ask(c, witness.Task{}))
		}
		s.divergeLeader(c)
		for range 40 { // until the wrong value is in a checkpoint
			s.outcomeOf(s.ask(c, witness.Task{Writes: 1}))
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
	story(t, shape, func(s *simulation) {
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
