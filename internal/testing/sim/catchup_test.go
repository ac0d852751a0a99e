package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// catchUpShape keeps so little of the log that a wiped replica needs a whole state, which comes in many pages.
// A catch-up may go at several times the given rate.
func catchUpShape(groups, replicas int, bytesPerSecond int64) setup {
	shape := calm(groups, replicas)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointBytes, t.SegmentBytes, t.KeepLogBytes, t.PageBytes = 64<<10, 8<<10, 1<<10, 4<<10
		t.CopyBytesPerSecond = bytesPerSecond
		return t
	}
	return shape
}

// wipeFollower returns a follower that has lost its disk.
func (s *simulation) wipeFollower(g *group) *member {
	s.pass(3 * time.Second) // for the logs to be cut
	m := s.follower(g)
	s.wipe(m)()
	return m
}

// senderAfter waits until a replica has fetched some bytes since it last started, and returns their sender.
func (s *simulation) senderAfter(m *member, bytes int64) *member {
	s.await(waitLimit, func() string { return unless(m.replica.Health().CatchUpBytes > bytes, "the catch-up has stopped") })
	s.expect(!m.replica.Health().Ready, "the catch-up was too quick to show anything")
	return m.group.members[m.replica.Health().CatchUpSender]
}

// fetchedInAll waits for a replica to be ready, and returns what it has fetched since it last started.
func (s *simulation) fetchedInAll(m *member) int64 {
	s.await(waitLimit, func() string { return unless(m.replica.Health().Ready, m.String()) })
	s.expect(s.reached["event: catch-up begun again"] == 0, "the catch-up began again")
	return m.replica.Health().CatchUpBytes
}

func TestCatchUpGoesOnWhenItsSendersDie(t *testing.T) {
	t.Parallel()
	const stateBytes = 4 << 20
	for name, lose := range map[string]func(*simulation, *member) func(){
		"killed": (*simulation).killOne, "power cut": (*simulation).cutPowerOfOne, "cut off": (*simulation).cutOff,
	} {
		t.Run(name, func(t *testing.T) {
			shape := catchUpShape(1, 7, 48<<10)
			shape.limits = func(l *limits.Set) { l.Transfer.ImageLease.Set(5 * time.Second) } // the catch-up outlasts it
			scenario(t, shape, func(s *simulation) {
				big := s.deployOn(0)[0]
				s.fill(big, stateBytes)
				s.awaitCalls()
				stop := s.keepCalling(big, 50*time.Millisecond, testservice.Task{Keys: 1000, Writes: 2, ValueBytes: 100})
				newcomer := s.wipeFollower(s.groups[0])
				undoFirst := lose(s, s.senderAfter(newcomer, stateBytes/3))
				undoSecond := lose(s, s.senderAfter(newcomer, stateBytes*2/3))
				fetched := s.fetchedInAll(newcomer)
				s.expect(fetched < stateBytes*11/10, "%d bytes were fetched for a state of %d", fetched, stateBytes)
				s.expect(s.reached["event: catch-up changed its sender"] >= 2, "the senders were not missed")
				undoFirst()
				undoSecond()
				stop()
			})
		})
	}
}

func TestCatchUpGoesOnWhenBothEndsLosePower(t *testing.T) {
	const stateBytes = 8 << 20
	scenario(t, catchUpShape(1, 5, 1<<20), func(s *simulation) {
		s.fill(s.deployOn(0)[0], stateBytes)
		s.awaitCalls()
		newcomer := s.wipeFollower(s.groups[0])
		sender := s.senderAfter(newcomer, stateBytes*3/4)
		sender.cutPower()
		newcomer.cutPower()
		newcomer.start()
		fetched := s.fetchedInAll(newcomer)
		s.expect(fetched < stateBytes/2, "%d more bytes were fetched for a state of %d", fetched, stateBytes)
		sender.start()
	})
}

// Each replica has its own copy of an arriving service, so that one space must come from one sender.
func TestCatchUpGoesOnWhenItsSenderDiesDuringAMove(t *testing.T) {
	t.Parallel()
	const residentBytes, arrivingBytes = 4 << 20, 2 << 20
	for name, c := range map[string]struct {
		copied     bool
		afterBytes int64
		rewinds    int
	}{
		"copying, in another space":   {false, residentBytes / 2, 0},
		"copied, in another space":    {true, residentBytes / 2, 0},
		"copied, in the move's space": {true, residentBytes + arrivingBytes/2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, catchUpShape(2, 5, 512<<10), func(s *simulation) {
				services := s.deployOn(0, 1)
				resident, nomad := services[0], services[1]
				s.fill(resident, residentBytes)
				s.fill(nomad, arrivingBytes)
				s.awaitCalls()
				stop := s.keepCalling(resident, 20*time.Millisecond, testservice.Task{Keys: 100, Writes: 1})
				stopNomad := s.keepCalling(nomad, 100*time.Millisecond, testservice.Task{Keys: 1000, Writes: 2, ValueBytes: 100})
				order := &apiv1.OrderRequest{Moves: []*apiv1.Placement{to(nomad, 0)}, BytesPerSecond: arrivingBytes / 12}
				if c.copied {
					order.BytesPerSecond = arrivingBytes
				}
				id := s.give(order).Moves[0].Id
				s.expectEvent("destination expecting")
				mend := s.cutLinks(grid.Registry, 1) // so the source won't freeze
				s.await(waitLimit, func() string {
					return unless(!c.copied || s.reached["event: copy read back"] >= 5, "the copies are not verified")
				})
				newcomer := s.wipeFollower(s.groups[0])
				readBack := s.reached["event: copy read back"]
				sender := s.senderAfter(newcomer, c.afterBytes)
				sender.kill()
				fetched := s.fetchedInAll(newcomer)
				s.expect(fetched < residentBytes+arrivingBytes*int64(1+c.rewinds), "%d bytes were fetched", fetched)
				s.expect(s.reached["event: catch-up rewound"] == c.rewinds, "it was rewound %d times", s.reached["event: catch-up rewound"])
				s.await(5*time.Second, func() string {
					return unless(!c.copied || s.reached["event: copy read back"] > readBack, "one peer's word was taken for another's copy")
				})
				mend()
				s.expectDone(id)
				sender.start()
				stop()
				stopNomad()
				s.awaitCalls()
				s.await(waitLimit, s.laggingReplicas)
				s.expect(newcomer.replica.Health().CatchUpBytes == fetched, "the copy was no good, and cost a second catch-up")
			})
		})
	}
}

// A shared image takes a commit, and its followers' disks. No recovery may depend on either.
func TestCatchUpNeedsNoSharedImage(t *testing.T) {
	scenario(t, catchUpShape(1, 3, 1<<20), func(s *simulation) {
		s.fill(s.deployOn(0)[0], 1<<20)
		s.awaitCalls()
		newcomer := s.wipeFollower(s.groups[0])
		leader := s.groups[0].leader()
		mend := s.sever(func(from, to grid.NodeID) bool {
			return s.reached["event: catch-up begun"] > 0 && from == newcomer.id && to == leader.id
		})
		s.expectEvent("catch-up from an unshared image")
		s.expectEvent("catch-up done")
		mend()
	})
}

// A follower that is catching up is never among the prompt ones, and its window has room for one entry.
func TestAFollowerThatIsBehindIsNotSentItsEntriesInBatches(t *testing.T) {
	shape := calm(1, 5)
	shape.tuning = shortLog
	shape.limits = func(l *limits.Set) {
		l.Consensus.MaxInflight.Set(1)
		l.Consensus.MaxMessageBytes.Set(1)
	}
	scenario(t, shape, func(s *simulation) {
		stop := s.keepCalling(s.deployOn(0)[0], 2*time.Millisecond, testservice.Task{})
		s.wipeFollower(s.groups[0])
		s.await(5*time.Second, s.unreadyReplicas)
		stop()
	})
}

// A catch-up doesn't know its size, and once took that for a reason to charge nothing for the pages that it asked for.
func TestACatchUpKeepsToItsRateThoughManyPagesMayBeInFlight(t *testing.T) {
	const bytesPerSecond = 6 * 48 << 10
	scenario(t, catchUpShape(1, 3, bytesPerSecond/6), func(s *simulation) {
		s.fill(s.deployOn(0)[0], 2<<20)
		s.awaitCalls()
		newcomer, began := s.wipeFollower(s.groups[0]), s.Now()
		s.await(waitLimit, func() string {
			h := newcomer.replica.Health()
			s.expect(float64(h.CatchUpBytes) < bytesPerSecond*((s.Now()-began).Seconds()+0.5), "it has fetched %d bytes", h.CatchUpBytes)
			return unless(h.Ready, "the catch-up has stopped")
		})
	})
}
