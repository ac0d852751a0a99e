package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// starve fills a group's disks in two steps. That leaves too little space for a checkpoint, and enough for the few
// blocks of a start. A local grid, which holds no reserves, is in that state with under 32 MiB free.
func (s *simulation) starve(g *group) {
	for _, thirtySeconds := range []int64{3, 16} { // 48 MiB, and then half of that
		for _, m := range g.members {
			m.fill(0, thirtySeconds)
		}
		s.pass(3 * time.Second)
	}
}

// expectStates waits, gives the space back, and fails unless a majority has kept its states. It switches off the check of
// the holders, which would end the scenario at the first erasure too many.
func (s *simulation) expectStates(g *group) {
	g.committed.forfeited = true
	s.pass(30 * time.Second)
	erased := 0
	for _, m := range g.members {
		if _, gone := m.replica.Holdings().Store.Restoring(); gone {
			erased++
		}
		m.disk.SetFree(simdisk.Capacity)
		m.hardware.Drag[world.Compute] = 0
	}
	s.pass(30 * time.Second)
	s.expect(len(g.members)-erased >= grid.Majority(len(g.members)),
		"%d of %d replicas have erased their states, though no disk was lost\n%s", erased, len(g.members), s.describe())
}

// The stable index says what a majority could replay from its disks. After a power cut every replica is behind it until
// it has done so, and none may conclude that another has the state.
func TestReplicasWithFullDisksKeepTheirStatesWhileTheyReplay(t *testing.T) {
	t.Parallel()
	for name, drag := range map[string]time.Duration{"a quick replay": 0, "a replay of over five seconds": 200 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			shape := calm(1, 7)
			shape.tuning = func() replica.Tuning {
				t, usual := smallTuning(), replica.DefaultTuning()
				t.SegmentBytes, t.CheckpointBytes = 1<<20, usual.CheckpointBytes
				return t
			}
			scenario(t, shape, func(s *simulation) {
				keeper, g := s.deployOn(0)[0], s.groups[0]
				s.hoard(keeper, 4)
				s.pass(45 * time.Second) // until that is in a checkpoint, and the next is due at once
				s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
				s.pass(time.Second)
				stop := s.keepCalling(keeper, time.Millisecond, testservice.Task{})
				s.pass(4 * time.Second)
				stop()
				s.awaitCalls()
				s.starve(g)
				for _, m := range g.members {
					m.cutPower()
					m.hardware.Drag[world.Compute] = drag
					m.start()
				}
				s.expectStates(g)
			})
		})
	}
}

// The commit index reaches the disk only with the next entry, and a full log takes none. So after a restart nobody knows
// that the last entry was committed. The stable index is passed from one life to the next, and is then ahead of every state.
func TestReplicasWithFullDisksKeepTheirStatesThroughStaggeredRestarts(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 7} {
		for _, staggered := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d replicas, staggered %t", replicas, staggered), func(t *testing.T) {
				scenario(t, calm(1, replicas), func(s *simulation) {
					keeper, g := s.deployOn(0)[0], s.groups[0]
					s.hoard(keeper, 4)
					s.pass(45 * time.Second) // until that is in a checkpoint, and the next is due at once
					s.hoard(keeper, 4)
					s.starve(g)

					last := g.leader()
					others := except(g.members, last)
					for _, m := range others {
						m.kill()
					}
					s.pass(time.Second)
					if staggered {
						others[0].start()
					}
					s.pass(time.Second)
					last.kill()
					for _, m := range g.members {
						m.start()
					}
					s.expectStates(g)
				})
			})
		}
	}
}

func (s *simulation) expectStateKept(m *member) {
	_, gone := m.replica.Holdings().Store.Restoring()
	s.expect(!gone, "%v has erased its state, though no majority with a newer one is in touch", m.id)
}

// A majority has had a newer state, but is no longer there.
func TestAStarvedReplicaKeepsItsStateUntilAMajorityWithANewerOneIsInTouch(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		hog, g := s.deployOn(0)[0], s.groups[0]
		followers := except(g.members, g.leader())
		full, away := followers[0], followers[1]
		full.fill(0, 1)
		s.pass(2 * time.Second) // until it has measured its disk, and takes no entries
		s.hoard(hog, 2)
		s.pass(2 * time.Second) // until those are stable
		mend := s.cutOff(away)
		s.pass(20 * time.Second)
		s.expectStateKept(full)
		mend()
		s.expectEvent("state erased for lack of disk space")
		full.disk.SetFree(simdisk.Capacity)
	})
}

// Its log is given a new base, and then the others are lost to it before either has sent a state.
func TestAFullReplicaThatIsBehindTheLogKeepsItsStateUntilItIsSentAnother(t *testing.T) {
	shape := cramped(1, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		hog, full := s.deployOn(0)[0], s.follower(s.groups[0])
		full.fill(0, 32)
		s.pass(2 * time.Second) // until it has measured its disk
		mend := s.cutOff(full)
		s.hoard(hog, 100)
		mend()
		for s.reached["event: log rebased"] == 0 {
			s.pass(50 * time.Microsecond)
		}
		mend = s.cutOff(full)
		s.pass(20 * time.Second)
		s.expectStateKept(full)
		mend()
		full.disk.SetFree(simdisk.Capacity)
	})
}
