package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// Two replicas of the source lose power in turn. Each is then some receiver's first sender, and another's second.
func TestACopyFromTwoSendersOutlivesEither(t *testing.T) {
	const stateBytes, stripeBytes, replicas = 4 << 20, 128 << 10, 5
	shape := calm(2, replicas)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(64 << 10); l.Transfer.LoneBytes.Set(1) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.PageBytes, t.CopyBytesPerSecond = 1<<10, 2<<20
		return t
	}
	scenario(t, shape, func(s *simulation) {
		mover, fetched := s.deployOn(0)[0], 0
		s.fill(mover, stateBytes)
		s.awaitCalls()
		defer s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 500, Writes: 3})()
		tap := s.Tap
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			if tap(from, to, frame); grid.FrameKind(frame[0]) == grid.FramePage {
				fetched += len(frame) / replicas
			}
		}
		id, source := s.startMove(mover, 1), s.groups[0]
		for i := range 2 {
			s.await(waitLimit, func() string { return unless(fetched > (i+1)*stateBytes/3, "the copy has stopped") })
			follower := source.members[(int(source.leader().id.Index)+1+i)%replicas]
			defer s.cutPower([]*member{follower})()
		}
		s.expectDone(id)
		stripes := s.reached["event: stripe taken from a second sender"]
		s.expect(stripes > replicas*stateBytes/stripeBytes/2, "only %d stripes came from a second sender", stripes)
		s.expect(fetched < stateBytes*3/2, "each replica fetched %d bytes for a state of %d", fetched, stateBytes)
	})
}

func TestACopyTurnsFromASenderThatIsFarSlowerThanItsOther(t *testing.T) {
	const stateBytes, replicas = 4 << 20, 5
	shape := calm(2, replicas)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(64 << 10); l.Transfer.LoneBytes.Set(1) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.PageBytes, t.CopyBytesPerSecond = 1<<10, 0
		return t
	}
	expectASlowSenderLeft(t, shape, stateBytes, stateBytes)
}

// The two tests above have no passers. Here the source's replicas make the stripes in turn, and each stripe only once.
func TestAPassedCopyOutlivesTwoSenders(t *testing.T) {
	const stateBytes, replicas = 4 << 20, 5
	scenario(t, withStripes(replicas), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, stateBytes)
		s.awaitCalls()
		defer s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 500, Writes: 3})()
		sent, fetched, source := s.countPages(), s.countFetched(1), s.groups[0]
		id := s.startMove(mover, 1)
		for i := range 2 {
			for deadline := s.Now() + waitLimit; *sent <= (i+1)*stateBytes/3; s.pass(time.Millisecond) {
				s.expect(s.Now() < deadline, "the copy has stopped")
			}
			follower := source.members[(int(source.leader().id.Index)+1+i)%replicas]
			defer s.cutPower([]*member{follower})()
		}
		s.expectDone(id)
		s.say("the source sent %d KiB", *sent>>10)
		s.expect(*fetched/replicas < stateBytes*3/2, "each replica fetched %d bytes for a state of %d", *fetched/replicas, stateBytes)
	})
}

func TestAPassedCopyTurnsFromASenderThatIsFarSlowerThanTheOthers(t *testing.T) {
	const stateBytes, replicas = 4 << 20, 5
	expectASlowSenderLeft(t, withStripes(replicas), stateBytes, stateBytes/replicas)
}

// expectASlowSenderLeft takes the bytes that each sender would send if all were alike.
func expectASlowSenderLeft(t *testing.T, shape setup, stateBytes, share int) {
	scenario(t, shape, func(s *simulation) {
		mover, source := s.deployOn(0)[0], s.groups[0]
		s.fill(mover, stateBytes)
		s.awaitCalls()
		slow, sent, tap := except(source.members, source.leader())[0], 0, s.Tap
		slow.hardware.Latency = 350 * time.Millisecond
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			if tap(from, to, frame); grid.FrameKind(frame[0]) == grid.FramePage && from == slow.id {
				sent += len(frame)
			}
		}
		began := s.Now()
		s.expectDone(s.startMove(mover, 1))
		s.say("the move took %v, and the slow replica sent %d KiB", s.Now()-began, sent>>10)
		s.expect(sent < share/2, "the slow replica sent %d bytes, and an even share is %d", sent, share)
	})
}
