package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// leaveOneHolder moves a service that keeps writing and deleting to group 1, of which a minority can't fetch it. At the commit the
// source goes down, and so do all holders but the leader. Those that wait are all that it has for a majority.
// If it is to write a checkpoint that passes the takeover, the others go down only once they have verified that, though before it is stable.
func (s *simulation) leaveOneHolder(verified bool, beforeCommit func(holder *member)) (mover, resident *service, holder *member) {
	services, g := s.deployOn(0, 1), s.groups[1]
	mover, resident, holder = services[0], services[1], g.leader()
	followers := except(g.members, holder)
	lacking, lost := followers[:len(followers)/2], followers[len(followers)/2:]
	s.hoard(mover, 30)
	id, allowFreeze := s.checkWithout(mover, lacking...)
	for range 20 {
		s.outcomeOf(s.ask(mover, testservice.Task{Keys: 1000, Writes: 4, ValueBytes: 500, Deletes: 4}))
	}
	s.watch.promptly = phasePrepared
	s.when(phasePrepared, func(*sighting) {
		s.killGroup(s.groups[0])
		for _, m := range lost {
			if m.hardware.Drag[world.Background] = time.Hour; !verified { // so it never reads its copy again
				m.kill()
			}
		}
		for _, m := range lacking {
			if verified {
				s.cutOff(m) // or it would fetch the copy meanwhile
			}
		}
		beforeCommit(holder)
	})
	allowFreeze()
	s.awaitPhase(id, phaseCommitted)
	s.expectEvent("destination took over")
	if verified {
		s.awaitEvents("destination took over", 1+len(lost))
		s.pass(time.Minute) // for a checkpoint
	}
	for _, m := range lost {
		m.kill()
		m.hardware.Drag[world.Background] = 0
	}
	s.MendAll()
	return mover, resident, holder
}

func (s *simulation) expectAllServedFromAPeer(services ...*service) {
	s.pass(45 * time.Second)
	for _, c := range services {
		s.expectServed(c, testservice.Task{Keys: 1000, Writes: 1, Scan: true}, 5*time.Second)
	}
	s.expect(s.reached["event: copy fetched from a peer"] > 0, "no replica has needed the holder")
	s.expect(s.reached["event: catch-up begun"] == 0, "a replica gave up its state")
}

func TestALoneHolderGivesItsPeersTheCopy(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5, 7} {
		for _, overwritten := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d replicas, overwritten %t", replicas, overwritten), func(t *testing.T) {
				shape := calm(2, replicas)
				if overwritten {
					shape.tuning = shortLog // with many checkpoints
				}
				scenario(t, shape, func(s *simulation) {
					mover, resident, _ := s.leaveOneHolder(overwritten, func(*member) {})
					for i := 0; overwritten && i < 50; i++ {
						s.ask(mover, testservice.Task{Keys: 1000, Writes: 8, ValueBytes: 1000, Deletes: 4})
					}
					s.expectAllServedFromAPeer(mover, resident)
				})
			})
		}
	}
}

// Nobody can fetch anything from the holder until it has lost power, before or after the checkpoint that passes the takeover.
func TestALoneHolderStillHasTheCopyAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("after ", wait), func(t *testing.T) {
			scenario(t, calm(2, 5), func(s *simulation) {
				mover, resident, holder := s.leaveOneHolder(wait > 0, func(holder *member) { holder.hardware.Hung = []string{"serve"} })
				s.awaitEvents("waited for a copy", 2)
				s.ask(resident, testservice.Task{}) // with whose entry the holder saves that the takeover is committed
				s.pass(time.Second)
				s.sever(func(from, to grid.NodeID) bool { return to == holder.id })
				s.pass(wait)
				s.expect(wait == 0 || s.reached["event: copy kept for peers"] == 1, "the holder has written no duplicate")
				holder.cutPower()
				holder.hardware.Hung = nil
				holder.start()
				s.MendAll()
				s.awaitEvents("copy fetched from a peer", 2)
				s.restart(s.groups[1].members) // it takes a majority of the others to admit the holder again
				s.pass(10 * time.Second)
				s.expectServed(resident, testservice.Task{Writes: 1}, 5*time.Second)
				s.expectServed(mover, testservice.Task{Keys: 1000, Writes: 1, Scan: true}, 5*time.Second)
			})
		})
	}
}

func TestALoneHolderWithAFullDiskGivesItsPeersTheCopy(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		mover, resident, holder := s.leaveOneHolder(true, func(holder *member) { holder.fill(0, 32) })
		mend := s.sever(func(from, to grid.NodeID) bool { return to == holder.id })
		s.pass(time.Minute) // a checkpoint is due, and there is no room for a duplicate
		mend()
		s.expectEvent("copy fetched from a peer")
		holder.disk.SetFree(simdisk.Capacity)
		s.expectAllServedFromAPeer(mover, resident)
	})
}

// Two of five have only their reserves left for the copy, and one of the three holders is lost at the commit.
func TestADestinationOutlivesAHolderThoughAMinorityIsFull(t *testing.T) {
	scenario(t, cramped(2, 5), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		mover, resident, followers := services[0], services[1], except(g.members, g.leader())
		for _, m := range followers[:2] {
			m.fill(0, 32)
		}
		id, allowFreeze := s.checkWithout(mover, followers[:2]...)
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) { followers[2].kill() })
		allowFreeze()
		s.awaitPhase(id, phaseCommitted)
		s.MendAll()
		s.pass(45 * time.Second)
		o := s.outcomeOf(s.ask(resident, testservice.Task{})) // a reject, since most of the disks that are left are full
		s.expect(o.waited < 5*time.Second, "a call waited for %v", o.waited)
		for _, m := range g.members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

// A large call is committed with the takeover, so the log waits for a checkpoint. That has no room for a duplicate, and needs none
// once a further entry has made the takeover stable.
func TestAFullGroupGoesOnAfterATakeoverInALargeLastEntry(t *testing.T) {
	shape := cramped(2, 3)
	lower := shape.limits
	shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1); lower(l) } // only a copy is duplicated
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1, 1), s.groups[1]
		mover, doomed, read := services[0], services[1], services[2]
		_, thaw := s.freeze(mover, 1)
		for _, m := range g.members {
			m.fill(0, 20)
		}
		s.pass(1500 * time.Millisecond)
		for _, m := range except(g.members, g.leader()) { // so both are logged before either is committed
			s.After(200*time.Millisecond, s.pause(m))
		}
		s.ask(read, largeCall(200<<10))
		thaw()
		s.expectEvent("checkpoint waited for disk space")
		s.pass(time.Minute)
		s.expectToCheckpointAndRead(doomed, read, g)
	})
}

// The only holder that survives is so far behind that the log would have been cut beyond it, and then no replica would have the service's final state.
func TestADestinationOutlivesItsSourceThoughItsLastHolderIsBehindTheLog(t *testing.T) {
	shape := calm(2, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		mover, resident, lost, lacking := services[0], services[1], g.leader(), s.follower(g)
		id, allowFreeze := s.checkWithout(mover, lacking)
		s.cutOff(except(g.members, lost, lacking)[0])
		s.outrunLog(resident)
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) { s.killGroup(s.groups[0]) })
		allowFreeze()
		s.awaitPhase(id, phaseCommitted)
		s.expectEvent("waited for a copy")
		lost.kill()
		s.MendAll()
		s.pass(45 * time.Second)
		s.expectServed(resident, testservice.Task{}, 5*time.Second)
	})
}
