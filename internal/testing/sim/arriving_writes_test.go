package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

// A service grows on its source, which has space, to more than its destination has. Its writes reach the destination through
// the log. The move must be aborted before they fill the disks there, and the destination's own services must go on.
func TestTheWritesOfAnArrivingServiceDoNotFillItsDestination(t *testing.T) {
	t.Parallel()
	const free, grown = 2 << 20, 4 << 20
	starts := map[string]func(s *simulation, mover *service) uint64{
		"paused once it is verified": (*simulation).pauseOnceChecked,
		// The destination waits 10 s for one replica's copy. The writes of that time wait at the source, and are then sent.
		"never paused": func(s *simulation, mover *service) uint64 {
			s.cutFromSource(s.follower(s.groups[1]))
			id := s.startMove(mover, 1)
			s.awaitPhase(id, phaseCopying)
			s.pass(time.Second)
			return id
		},
	}
	for _, replicas := range []int{3} {
		for how, start := range starts {
			t.Run(fmt.Sprint(replicas, " replicas, ", how), func(t *testing.T) {
				scenario(t, cramped(2, replicas), func(s *simulation) {
					services, g := s.deployOn(0, 1), s.groups[1]
					mover, resident := services[0], services[1]
					s.hoard(mover, 4)
					s.outcomeOf(s.ask(resident, testservice.Task{}))
					for _, m := range g.members {
						m.fill(free, 32)
					}
					id := start(s, mover)
					for range grown / (32 << 10) {
						s.outcomeOf(s.ask(mover, testservice.Task{Keys: 1 << 30, Writes: 8, ValueBytes: 4 << 10}))
						s.pass(20 * time.Millisecond)
					}
					s.pass(10 * time.Second)
					s.cancelMove(id)
					s.expectAborted(id)

					read := false
					s.readPage(resident, func(int, int) { read = true })
					s.pass(freedWithin)
					s.expect(read, "a minute after the abort, the destination answers no read of its own service\n%s", s.describe())
					for _, m := range g.members {
						m.disk.SetFree(simdisk.Capacity)
					}
				})
			})
		}
	}
}

// A service only rewrites its keys, so it needs no more space. Its move is paused while its mirror records those writes.
func TestTheMirrorOfAPausedMoveDoesNotFillItsSource(t *testing.T) {
	t.Parallel()
	for name, moves := range map[string]bool{"with no move": false, "with a paused move": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, cramped(2, 3), func(s *simulation) {
				services, g := s.deployOn(0, 0), s.groups[0]
				mover, neighbour := services[0], services[1]
				s.hoard(mover, 4)
				for _, m := range g.members {
					m.fill(4<<20, 32)
				}
				if moves {
					id := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: 8 << 10}).Moves[0].Id
					s.awaitPhase(id, phaseCopying)
					s.setPaused(id, true)
				}
				from := s.newSession(mover)
				for range 1000 {
					s.outcomeOf(s.perform(from, testservice.Task{Keys: 2, Writes: 2, ValueBytes: 4 << 10}))
					s.pass(50 * time.Millisecond)
				}
				s.pass(time.Minute)
				o := s.outcomeOf(s.ask(neighbour, testservice.Task{}))
				s.expect(o.status == grid.Replied, "a neighbour's call was rejected: %s", o.body)
				for _, m := range g.members {
					m.disk.SetFree(simdisk.Capacity)
				}
			})
		})
	}
}

// Full disks refuse the service's own writes. But each call from another service still changes its records, and the mirror
// keeps every such change. The operator has paused the move, and later cancels it.
func TestTheMirrorOfAPausedMoveDoesNotStopAFullSource(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	for name, moves := range map[string]bool{"with no move": false, "with a paused move": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, cramped(2, 3), func(s *simulation) {
				services, g := s.deployOn(0, 0, 1), s.groups[0]
				mover, neighbour, caller := services[0], services[1], services[2]
				s.hoard(mover, 4)
				s.outcomeOf(s.ask(neighbour, testservice.Task{}))
				for _, m := range g.members {
					m.fill(0, 32)
				}
				var id uint64
				if moves {
					id = s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: 8 << 10}).Moves[0].Id
					s.awaitPhase(id, phaseCopying)
					s.setPaused(id, true)
				}
				stop := s.keepCalling(caller, 10*time.Millisecond, relay(mover, 1))
				s.pass(90 * time.Second)
				if stop(); moves {
					s.cancelMove(id)
					s.expectAborted(id)
				}

				s.delete(neighbour)
				s.pass(freedWithin)
				s.expect(s.reached["event: deleted"] > 0, "a minute later, the source can't even delete a service\n%s", s.describe())
				for _, m := range g.members {
					m.disk.SetFree(simdisk.Capacity)
				}
			})
		})
	}
}
