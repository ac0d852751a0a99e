package sim

import (
	"testing"
	"time"

	"meridian/internal/limits"
	"meridian/internal/replica"
	"meridian/internal/sim/witness"
)

// A follower that is catching up is never made scribe, so it hears from the same one for as long as the load lasts.
func TestAFollowerDoesNotWaitForATranscriptThatItHadNoRoomFor(t *testing.T) {
	shape, noRoom := calm(1, 3), false
	shape.limits = func(l *limits.Set) {
		if noRoom {
			l.Replica.MaxTranscriptBytes.Set(1)
		}
	}
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.ScribeAbove = 0
		return t
	}
	story(t, shape, func(s *simulation) {
		stop := s.keepCalling(s.deployOn(0)[0], 5*time.Millisecond, witness.Task{Writes: 1})
		s.expectEvent("read a transcript")
		follower := s.follower(s.groups[0])
		restart := s.killOne(follower)
		s.pass(time.Second)
		noRoom = true
		restart()
		s.await(2*time.Second, s.unreadyReplicas)
		stop()
	})
}
