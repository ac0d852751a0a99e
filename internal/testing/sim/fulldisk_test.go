package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// cramped is a calm grid whose reserves a scenario can use up.
func cramped(groups, replicas int) setup {
	shape := calm(groups, replicas)
	shape.limits = func(l *limits.Set) { l.Replica.ReserveBytes.Set(crampedReserve) }
	shape.noClaims = true
	return shape
}

// hoard is a task that stores about 32 KiB.
var hoard = testservice.Task{Keys: 1000, Writes: 8, ValueBytes: 4 << 10}

func (s *simulation) hoard(c *service, times int) {
	for range times {
		s.outcomeOf(s.ask(c, hoard))
	}
}

func TestAGroupWithNoFreeByteGivesAServiceAway(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		s.hoard(services[0], 8)
		stop := s.keepCalling(services[1], 5*time.Millisecond, relay(services[0], 2))
		s.pass(100 * time.Millisecond)
		for _, m := range s.groups[0].members {
			m.fill(0, 32)
		}
		s.expectEvent("disk full")
		s.pass(3 * time.Second)
		for _, m := range s.groups[0].members {
			m.kill()
			m.disk.SetFree(0)
			m.start()
		}
		s.move(services[0], 1)
		stop()
		for _, m := range s.groups[0].members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

func TestAReplicaWithAFullDiskGivesWayAndCatchesUpLater(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		hog := s.deployOn(0)[0]
		full := s.groups[0].leader()
		full.fill(0, 32)
		s.hoard(hog, 100)
		for _, o := range s.clients.outcomes {
			s.expect(!strings.Contains(string(o.body), "disk"), "a call was rejected: %s", o.body)
		}
		s.expectEvent("checkpoint waited for disk space")
		stop := s.keepCalling(hog, 2*time.Millisecond, testservice.Task{})
		s.expectEvent("entries refused for lack of disk space")
		s.pass(5 * time.Second)
		stop()
		s.expect(strings.Contains(full.replica.Health().WaitingFor, "disk space"), "it doesn't say why it waits: %v", full)
		full.disk.SetFree(simdisk.Capacity)
	})
}

// A replica that has restarted is admitted only once a majority of the others hold a new entry.
func TestAFullMinorityDoesNotKeepARestartedPeerOut(t *testing.T) {
	scenario(t, cramped(1, 7), func(s *simulation) {
		hog := s.deployOn(0)[0]
		full, healthy := s.groups[0].members[:3], s.groups[0].members[3]
		for _, m := range full {
			m.fill(0, 32)
		}
		s.hoard(hog, 40)
		stop := s.keepCalling(hog, 2*time.Millisecond, testservice.Task{})
		s.expectEvent("entries refused for lack of disk space")
		s.pass(time.Second)
		stop()
		healthy.kill()
		healthy.start()
		s.awaitReady(healthy)
		s.hoard(hog, 1)
		for _, m := range full {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

// The replica has applied every entry, but only in memory, and no call comes that would leave it behind.
func TestAStarvedReplicaOfAQuietGroupErasesItsState(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		hog := s.deployOn(0)[0]
		full := s.groups[0].members[(s.groups[0].leader().id.Index+1)%3]
		s.hoard(hog, 1)
		full.fill(0, 3)
		s.hoard(hog, 1)
		s.expectEvent("checkpoint waited for disk space")
		s.expectEvent("state erased for lack of disk space")
		full.disk.SetFree(simdisk.Capacity)
	})
}

// An image would keep its peers' compactions from freeing anything.
func TestAFullReplicaBeginsNoCatchUpThatCannotFit(t *testing.T) {
	shape := cramped(1, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		hog, full := s.deployOn(0)[0], s.follower(s.groups[0])
		full.fill(0, 32)
		s.pass(2 * time.Second) // until it has measured its disk
		mend := s.cutOff(full)
		s.hoard(hog, 100)
		mend()
		s.expectEvent("state erased for lack of disk space")
		s.pass(10 * time.Second)
		s.expect(s.reached["event: catch-up begun"] == 0, "it has begun to fetch a state that is larger than its disk")
		full.disk.SetFree(simdisk.Capacity)
	})
}

func TestACatchUpDropsItsImageOnceTheGroupHasShrunk(t *testing.T) {
	shape := cramped(1, 3)
	shape.tuning = func() replica.Tuning {
		slow := shortLog()
		slow.CopyBytesPerSecond = 8 << 10
		return slow
	}
	scenario(t, shape, func(s *simulation) {
		hog, laggard := s.deployOn(0)[0], s.follower(s.groups[0])
		laggard.kill()
		s.hoard(hog, 100)
		laggard.start()
		s.expectEvent("shared image pinned")
		s.pass(3 * time.Second)
		s.delete(hog)
		deleted := s.Now()
		s.awaitReady(laggard)
		s.expect(s.Now()-deleted < 10*time.Second, "the catch-up went on for %v", s.Now()-deleted)
	})
}

func TestAShortSilenceBesideAFullReplicaHasNoCallRejected(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		hog := s.deployOn(0)[0]
		leader := s.groups[0].leader().id.Index
		full, silent := s.groups[0].members[(leader+1)%3], s.groups[0].members[(leader+2)%3]
		full.fill(0, 32)
		s.pass(2 * time.Second)
		mend := s.sever(func(a, b grid.NodeID) bool { return a == silent.id || b == silent.id })
		s.pass(time.Second)
		call := s.ask(hog, hoard)
		s.pass(time.Second)
		mend()
		s.expect(!strings.Contains(string(s.outcomeOf(call).body), "disk"), "the call was rejected")

		silent.kill() // after a long silence the full replica is needed, and its credit holds
		s.pass(10 * time.Second)
		s.expect(strings.Contains(string(s.outcomeOf(s.ask(hog, hoard)).body), "disk"), "a call has grown a service on a full majority")
		silent.start()
		full.disk.SetFree(simdisk.Capacity)
	})
}

func TestACopyWaitsOnAFullMinorityAndIsAbortedOnAFullMajority(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		s.hoard(services[0], 8)
		s.hoard(services[1], 8)
		destination := s.groups[1].members
		destination[0].fill(0, 32)
		s.move(services[0], 1)
		s.expectEvent("copy waited for disk space")

		s.when(phaseExpect, func(*sighting) { destination[1].fill(0, 32) })
		m := s.expectAborted(s.startMove(services[1], 1))
		s.expect(strings.Contains(m.AbortReason, "disk"), "the reason is %q", m.AbortReason)
		s.expectEvent("destination filled up")
		for _, m := range destination {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

// The diary is a large reply. The conclusion reads it, and allows only measuredWithin from the first refusal.
func TestReadsAreAnsweredSoonAfterFullDisksHaveSpaceAgain(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		keeper := s.deployOn(0)[0]
		for range 1000 {
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		}
		for _, m := range s.groups[0].members {
			m.fill(0, 12)
		}
		s.pass(2 * time.Second)
		s.readPage(keeper, func(int, int) {})
		s.awaitCalls()
		s.expect(keeper.firstRefused > 0, "no read was refused")
		for _, m := range s.groups[0].members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

// After a power cut nobody is admitted until every replica holds a new entry. Only a replica that is behind, and has lost its
// reserve too, can't take that. It is then like a dead one.
func TestAFullReplicaDoesNotKeepItsGroupWaitingAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 7} {
		for _, c := range []struct {
			name          string
			thirtySeconds int64
			calls         int
			operator      bool
		}{{"it has its reserve", 32, 100, false}, {"it has missed nothing", 1, 0, false}, {"neither", 1, 2, true}} {
			t.Run(fmt.Sprintf("%d replicas, %s", replicas, c.name), func(t *testing.T) {
				scenario(t, cramped(1, replicas), func(s *simulation) {
					hog, g := s.deployOn(0)[0], s.groups[0]
					full := s.follower(g)
					s.hoard(hog, 20)
					s.pass(time.Minute) // until that is in a checkpoint
					full.fill(0, c.thirtySeconds)
					s.pass(2 * time.Second) // until it has measured its disk
					s.hoard(hog, c.calls)
					s.cutPower(g.members)()
					if c.operator {
						s.pass(15 * time.Second)
						asks := func(m *member) bool { return strings.Contains(m.replica.Health().WaitingFor, "trust-disks") }
						s.expect(slices.ContainsFunc(g.members, asks), "nobody says what an operator can do\n%s", s.describe())
						s.trustDisks(g)
					}
					s.outcomeOf(s.ask(hog, testservice.Task{}))
					full.disk.SetFree(simdisk.Capacity)
				})
			})
		}
	}
}
