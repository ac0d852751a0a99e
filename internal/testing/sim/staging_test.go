package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// stage returns once the move is ready.
func (s *simulation) stage(c *service, destination grid.GroupID) uint64 {
	response := s.give(&apiv1.OrderRequest{Stage: true, Moves: []*apiv1.Placement{to(c, destination)}})
	s.expect(len(response.Moves) == 1, "the move was refused: %v", response.Refusals)
	id := response.Moves[0].Id
	s.await(waitLimit, func() string { return unless(s.stateOf(id).Ready, fmt.Sprint("the move isn't ready: ", s.stateOf(id))) })
	return id
}

func (s *simulation) stateOf(id uint64) *apiv1.Move {
	return s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}})[0]
}

// countPages adds up the pages that go from one group to another.
func (s *simulation) countPages() (bytes *int) {
	return s.countPagesIf(func(from, to grid.NodeID) bool { return from.Group != to.Group })
}

// countFetched adds up the pages that a group's replicas get, from a source or from each other.
func (s *simulation) countFetched(id grid.GroupID) (bytes *int) {
	return s.countPagesIf(func(_, to grid.NodeID) bool { return to.Group == id })
}

func (s *simulation) countPagesIf(counts func(from, to grid.NodeID) bool) (bytes *int) {
	tap, bytes := s.Tap, new(int)
	s.Tap = func(from, to grid.NodeID, frame []byte) {
		if tap(from, to, frame); grid.FrameKind(frame[0]) == grid.FramePage && counts(from, to) {
			*bytes += len(frame)
		}
	}
	return bytes
}

// scaledDown makes a service of a few MiB move as one of gigabytes does.
func scaledDown(groups, replicas int) setup {
	shape := calm(groups, replicas)
	shape.limits = func(l *limits.Set) {
		l.Move.RoundsAboveBytes.Set(256 << 10)
		l.Transfer.UnwrittenBytes.Set(64 << 10)
		l.Transfer.RememberVerifiedBytes.Set(128 << 10)
	}
	return shape
}

var rewriting = testservice.Task{Keys: 500, Writes: 3, Deletes: 1, ValueBytes: 100}

func TestAStagedCopyOutlivesRestartsAndElectionsAndIsNotFetchedAgain(t *testing.T) {
	const stateBytes = 4 << 20
	scenario(t, scaledDown(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, stateBytes)
		s.awaitCalls()
		stop := s.keepCalling(mover, 20*time.Millisecond, rewriting)
		id, fetched := s.stage(mover, 1), s.countFetched(1)
		for _, g := range s.allGroups() {
			s.cutPower(g.members)()
			s.await(waitLimit, s.unreadyReplicas)
			leader := g.leader()
			leader.kill()
			s.pass(3 * time.Second)
			leader.start()
			s.await(waitLimit, s.unreadyReplicas)
		}
		s.pass(s.shared.Registry.MaxIdle.Get() + 5*time.Second)
		s.expect(s.stateOf(id).Ready && s.reached["event: source mirroring"] == 0, "the move hasn't stayed staged: %v", s.stateOf(id))
		s.expect(*fetched/3 < stateBytes/2 && s.reached["event: copy begun again"] == 0, "each replica has fetched %d bytes more", *fetched/3)

		*fetched = 0
		ordered := s.Now()
		s.expect(s.move(mover, 1).Id == id, "the order made another move")
		s.expect(s.Now()-ordered < time.Second && *fetched/3 < stateBytes/16, "finishing took %v, and %d bytes", s.Now()-ordered, *fetched/3)
		s.expect(s.reached["event: copy verified by its changes alone"] == 3, "a copy was read back under the mirror")
		stop()
	})
}

func TestALargeCopyIsReadBackBeforeItsMirrorStarts(t *testing.T) {
	shape := scaledDown(2, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.PageBytes, t.CopyBytesPerSecond = 2<<10, 1<<20
		return t
	}
	scenario(t, shape, func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, 8<<20)
		s.awaitCalls()
		stop := s.keepCalling(mover, 5*time.Millisecond, testservice.Task{Keys: 50000, Writes: 3, ValueBytes: 100})
		mirror := s.move(mover, 1).Receipt.Mirror.AsDuration()
		s.expect(mirror < 400*time.Millisecond, "the mirror lasted %v", mirror)
		s.expect(s.reached["event: copy verified by its changes alone"] == 3, "a copy was read back under the mirror")
		stop()
	})
}

func TestAStagedMoveKeepsNoLogFromBeingCut(t *testing.T) {
	shape := calm(2, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1)
		s.fill(services[0], 200<<10)
		s.awaitCalls()
		lacking := s.follower(s.groups[1])
		mend := s.sever(func(from, to grid.NodeID) bool { return from == lacking.id && to.Group == 0 })
		id := s.stage(services[0], 1)
		holder := except(except(s.groups[1].members, lacking), s.groups[1].leader())[0]
		holder.kill() // now no majority has the copy
		for range 1500 {
			s.ask(services[0], rewriting)
			s.outcomeOf(s.ask(services[1], rewriting))
		}
		for _, g := range s.groups {
			kept := g.leader().replica.Health().LogBytes
			s.expect(kept < 1<<20, "group %v keeps %d bytes of log", g.id, kept)
		}
		mend()
		holder.start()
		s.await(waitLimit, s.unreadyReplicas)
		s.expect(s.move(services[0], 1).Id == id, "the staged move was dropped")
	})
}

func TestAStagedCopyIsTheFirstThingThatAFullDiskGivesUp(t *testing.T) {
	t.Parallel()
	for end, name := range []string{"source", "destination"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, cramped(2, 3), func(s *simulation) {
				services, members := s.deployOn(0, 1), s.groups[end].members
				s.hoard(services[0], 8)
				id := s.stage(services[0], 1)
				members[0].fill(crampedReserve*7/4, 32)
				if s.pass(5 * time.Second); end == 1 {
					s.expect(!members[0].disk.HasCopy(id) && members[1].disk.HasCopy(id), "just the disk that is low should have erased its copy")
				}
				s.expect(s.stateOf(id).Ready, "a minority has ended the move")
				members[1].fill(crampedReserve*7/4, 32)
				reason := s.expectAborted(id).AbortReason
				s.expect(strings.Contains(reason, "low on space"), "the reason is %q", reason)
				s.expect(s.outcomeOf(s.ask(services[end], hoard)).status == grid.Replied, "services may no longer grow")
				for _, m := range members {
					m.disk.SetFree(simdisk.Capacity)
				}
			})
		})
	}
}

func TestAStagedCopyThatIsLostOrDamagedIsFetchedAgainBeforeTheOrder(t *testing.T) {
	scenario(t, scaledDown(2, 3).inLockstep(), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, 1<<20)
		s.awaitCalls()
		id := s.stage(mover, 1)
		for _, m := range s.groups[1].members {
			m.excused = true
			m.damageLiveCopy(id)
		}
		fetched := s.countFetched(1)
		s.await(3*waitLimit, func() string { // a page that is passed on counts twice, so the bytes alone don't show that all three have
			return unless(*fetched > 3*900<<10 && s.reached["event: damaged copy erased"] >= 3, "the damage has not been found")
		})
		s.expect(s.reached["event: damaged copy erased"] == 3, "%d replicas have found the damage", s.reached["event: damaged copy erased"])
		s.await(waitLimit, s.unreadyReplicas)
		s.expect(s.move(mover, 1).Id == id, "the staged move was dropped")
	})
}

func TestAStagedCopyWithAWrongPageIsNeverCalledReady(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.outcomeOf(s.ask(mover, testservice.Task{}))
		stop := s.forge(s.groups[0], func(_, _ grid.NodeID, frame []byte) []byte { return withStrayValue(frame) })
		id := s.give(&apiv1.OrderRequest{Stage: true, Moves: []*apiv1.Placement{to(mover, 1)}}).Moves[0].Id
		s.expectAborted(id)
		s.expectEvent("wrong digest")
		s.expect(s.reached["event: destination staged"] == 0, "it was called ready")
		stop()
	})
}

func TestTheSmallMovesOfAWaveShareCheckpointsAndLandTogether(t *testing.T) {
	const services = 64
	scenario(t, calm(2, 3), func(s *simulation) {
		o := new(apiv1.OrderRequest)
		for _, c := range s.deployOn(make([]grid.GroupID, services)...) {
			s.fill(c, 64<<10)
			o.Moves = append(o.Moves, to(c, 1))
		}
		s.awaitCalls()
		s.pass(time.Second)
		before := s.reached["event: checkpoint"]
		for _, m := range s.give(o).Moves {
			s.expectDone(m.Id)
		}
		checkpoints := s.reached["event: checkpoint"] - before
		s.expect(checkpoints <= 8, "%d moves took %d checkpoints", services, checkpoints)
		s.expectEvent("copies landed together")
	})
}
