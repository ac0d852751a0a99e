package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// sendWrongPairs has some replicas of group 0 change a value in each page that has one of fill's.
func (s *simulation) sendWrongPairs(senders ...*member) (stop func()) {
	return s.forge(s.groups[0], func(from, _ grid.NodeID, frame []byte) []byte {
		at := bytes.Index(frame, []byte("\xf4\x03dd")) // a value's length, and the start of its key
		if grid.FrameKind(frame[0]) != grid.FramePage || at < 0 || !slices.ContainsFunc(senders, func(m *member) bool { return m.id == from }) {
			return frame
		}
		return withChangedPair(frame, at+100)
	})
}

// Its pages are passed on to all seven. It goes on sending wrong ones, so it spoils some of the second copies too.
func TestOneWrongSenderCostsAMoveOnlyTime(t *testing.T) {
	t.Parallel()
	for follower := range 6 {
		t.Run(fmt.Sprint("follower ", follower), func(t *testing.T) {
			scenario(t, withStripes(7), func(s *simulation) {
				services, source := s.deployOn(0, 1), s.groups[0]
				mover, resident := services[0], services[1]
				s.fill(mover, 1<<20)
				s.awaitCalls()
				defer s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 1})()
				defer s.keepCalling(resident, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 1})()
				defer s.sendWrongPairs(except(source.members, source.leader())[follower])()
				began, calls := s.Now(), len(s.clients.outcomes)
				s.move(mover, 1)
				s.say("the move took %v, and the destination's callers waited up to %v", s.Now()-began, s.longestWait(resident, calls))
				s.needs(s.reached["event: wrong digest"] >= 7)
				s.await(waitLimit, s.unreadyReplicas)
				s.expect(s.reached["event: catch-up begun"] == 0, "a replica was rebuilt")
			})
		})
	}
}

func TestOneWrongSenderCostsAStagedMoveOnlyTime(t *testing.T) {
	t.Parallel()
	for follower := range 6 {
		t.Run(fmt.Sprint("follower ", follower), func(t *testing.T) {
			scenario(t, withStripes(7), func(s *simulation) {
				mover, source := s.deployOn(0)[0], s.groups[0]
				s.fill(mover, 1<<20)
				s.awaitCalls()
				defer s.sendWrongPairs(except(source.members, source.leader())[follower])()
				id := s.stage(mover, 1)
				s.needs(s.reached["event: wrong digest"] >= 7)
				s.expect(s.move(mover, 1).Id == id, "the staged move was dropped")
			})
		})
	}
}

// Each time that all copies are wrong, the whole destination replays its log.
func TestAWrongSenderSpoilsOnlyAMinorityOfTheNextMovesCopies(t *testing.T) {
	scenario(t, withStripes(7), func(s *simulation) {
		services := s.deployOn(0, 0)
		for _, mover := range services {
			s.fill(mover, 1<<20)
		}
		s.awaitCalls()
		defer s.sendWrongPairs(s.follower(s.groups[0]))()
		s.move(services[0], 1)
		s.await(waitLimit, s.unreadyReplicas)
		before := s.reached["event: wrong digest"]
		s.needs(before >= 7)
		s.move(services[1], 1)
		spoiled := s.reached["event: wrong digest"] - before
		s.expect(spoiled < 4, "%d copies of the second move were wrong", spoiled)
	})
}

func TestAnOrderOfManyMovesOutlivesAWrongSender(t *testing.T) {
	scenario(t, withStripes(7), func(s *simulation) {
		order := new(apiv1.OrderRequest)
		for _, mover := range s.deployOn(make([]grid.GroupID, 12)...) {
			s.fill(mover, 300<<10)
			order.Moves = append(order.Moves, to(mover, 1))
		}
		s.awaitCalls()
		defer s.sendWrongPairs(s.follower(s.groups[0]))()
		began := s.Now()
		for _, move := range s.give(order).Moves {
			s.expectDone(move.Id)
		}
		s.say("the order took %v, and %d replays", s.Now()-began, s.reached["event: copy discarded"])
		s.expectEvent("wrong digest")
	})
}

func TestAMoveFromMostlyWrongSendersIsAborted(t *testing.T) {
	t.Parallel()
	for _, wrong := range []int{4, 6} {
		t.Run(fmt.Sprint(wrong, " of 7"), func(t *testing.T) {
			scenario(t, withStripes(7), func(s *simulation) {
				mover, source := s.deployOn(0)[0], s.groups[0]
				s.fill(mover, 1<<20)
				s.awaitCalls()
				defer s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 1})()
				stop := s.sendWrongPairs(except(source.members, source.leader())[:wrong]...)
				began := s.Now()
				reason := s.expectAborted(s.startMove(mover, 1)).AbortReason
				s.say("the move was aborted after %v", s.Now()-began)
				s.expect(strings.Contains(reason, "doesn't match its digest"), "the reason is: %s", reason)
				s.expect(s.reached["event: copy discarded"] <= 7, "the replicas erased %d copies", s.reached["event: copy discarded"])
				stop()
				s.move(mover, 1)
			})
		})
	}
}
