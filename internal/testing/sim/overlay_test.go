package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// spaceOn returns the space of the first service that was deployed.
func (s *simulation) spaceOn(m *member) store.SpaceID {
	space, ok := m.replica.Holdings().Host.SpaceOf(1)
	s.expect(ok, "%v doesn't run the service", m.id)
	return space
}

// awaitCheckpoint keeps a service busy until a replica has saved all that it has applied by now.
func (s *simulation) awaitCheckpoint(m *member, busy *service) {
	index := m.replica.Health().Applied
	stop := s.keepCalling(busy, 20*time.Millisecond, testservice.Task{Keys: 10, Writes: 4, ValueBytes: 500})
	s.await(waitLimit, func() string { return unless(m.replica.Health().Checkpoint > index+20, m.String()) })
	stop()
	s.awaitCalls()
}

// L240: the backup has the name of a copy, which is a service of the group's own by now.
func TestABackupThatIsUnpackedOverAReplicaCostsNoService(t *testing.T) {
	scenario(t, catchUpShape(2, 3, 1<<20).inLockstep(), func(s *simulation) {
		services, g := s.deployOn(1, 0), s.groups[0]
		nomad, neighbour := services[0], services[1]
		s.fill(nomad, 200<<10)
		s.awaitCalls()
		id, thaw := s.freeze(nomad, 0)
		followers := except(g.members, g.leader())
		restored := followers[0]
		s.await(waitLimit, func() string { return unless(restored.disk.HasCopy(id), "the copy has not begun") })
		restored.kill() // so that the next life has a manifest which the backup lacks
		backup := restored.disk.Image()
		restored.start()
		thaw()
		s.expectDone(id)
		s.awaitCheckpoint(restored, neighbour)
		s.expect(!restored.disk.HasCopy(id), "the name is still there")

		s.spoil(restored, func() { restored.disk.Overlay(backup) })()
		s.await(waitLimit, s.unreadyReplicas)
		s.awaitCheckpoint(restored, neighbour)
		s.wipe(followers[1])()
		s.await(waitLimit, s.unreadyReplicas)
		s.expectServed(nomad, testservice.Task{Writes: 1}, 10*time.Second)
		s.expect(s.reached["event: damaged state set aside"] == 0, "a sound state was given up")
	})
}

// Backups of any age, also of disks that were wiped or rolled back since, are unpacked over one replica while services move.
func TestBackupsOfAnyAgeMayBeUnpackedOverAReplica(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenarioWithSeed(t, 25300000+seed, catchUpShape(2, 3, 1<<20).inLockstep(), func(s *simulation) {
				services, m := s.deployOn(1, 0), s.groups[0].members[0]
				s.fill(services[0], 100<<10)
				defer s.keepCalling(services[0], 100*time.Millisecond, relay(services[1], 1))()
				var backups []*simdisk.Image
				for round := range 12 {
					id := s.startMove(services[0], s.groups[round%2].id)
					s.pass(s.Between(time.Millisecond, time.Second))
					backups = append(backups, m.disk.Image())
					s.expectDone(id)
					for range 1 + s.Rand.IntN(3) {
						backup := pick(s.Rand, backups...)
						overlay, rewind := func() { m.disk.Overlay(backup) }, func() { m.disk.Rewind(backup) }
						s.spoil(m, pick(s.Rand, overlay, overlay, overlay, rewind, m.disk.Wipe))()
						s.pass(s.Between(time.Millisecond, time.Second))
						backups = append(backups, m.disk.Image())
					}
					s.await(waitLimit, s.unreadyReplicas)
				}
			})
		})
	}
}

// L240: it was loaded as empty.
func TestAReplicaThatHasLostAServiceIsRebuilt(t *testing.T) {
	scenario(t, catchUpShape(1, 3, 1<<20), func(s *simulation) {
		services, m := s.deployOn(0, 0), s.follower(s.groups[0])
		s.expectServed(services[0], testservice.Task{Writes: 1}, time.Second)
		s.awaitCheckpoint(m, services[1])
		m.replica.Holdings().Store.Drop(s.spaceOn(m))
		s.awaitCheckpoint(m, services[1])
		s.spoil(m, func() {})()
		s.expectEvent("damaged state set aside")
		s.await(waitLimit, s.unreadyReplicas)
		s.expectServed(services[0], testservice.Task{Writes: 1}, 10*time.Second)
	})
}

// L241: in a group of three, the one follower that can send a state has a pair too many, under sound checksums and with the right trace.
func TestAWrongStateDoesNotSpreadByCatchUp(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			scenario(t, catchUpShape(1, replicas, 1<<20), func(s *simulation) {
				services, g := s.deployOn(0, 0), s.groups[0]
				s.fill(services[0], 100<<10)
				followers := except(g.members, g.leader())
				newcomer, wrong, key := followers[0], followers[1:], []byte("d never written")
				g.wrongState = true
				for _, m := range wrong {
					m.replica.Holdings().Store.Set(s.spaceOn(m), key, nil)
					s.awaitCheckpoint(m, services[1])
				}
				s.wipe(newcomer)()
				s.await(waitLimit, s.unreadyReplicas)
				_, spread := newcomer.replica.Holdings().Store.Get(s.spaceOn(newcomer), key)
				s.expect(!spread, "the wrong state has spread")
				s.expectEvent("wrong state refused")
				for _, m := range wrong {
					m.replica.Holdings().Store.Unset(s.spaceOn(m), key)
				}
			})
		})
	}
}
