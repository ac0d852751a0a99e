package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

// One append can be as large as a small reserve. Disks fill at random under large calls, while replicas fall behind and
// are then sent much at once. The scenario fails if a replica stops.
func TestALogTakesNoMoreThanItsDiskHasLeft(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenarioWithSeed(t, seed, cramped(1, []int{3, 5, 7}[seed%3]), func(s *simulation) {
				hog, g := s.deployOn(0)[0], s.groups[0]
				s.hoard(hog, 10)
				writes := pick(s.Rand, hoard, testservice.Task{Keys: 20, Writes: 1, ValueBytes: 1000})
				large := testservice.Task{Path: []string{hog.address, strings.Repeat("x", pick(s.Rand, 10<<10, 30<<10))}}
				stopWrites := s.keepCalling(hog, s.Between(5*time.Millisecond, 100*time.Millisecond), writes)
				stopLarge := s.keepCalling(hog, s.Between(5*time.Millisecond, 100*time.Millisecond), large)
				for _, m := range g.members[:len(g.members)/2] {
					m.fill(0, 32)
				}
				for range 10 {
					switch m, lasts := pick(s.Rand, g.members...), s.Between(time.Second, 6*time.Second); s.Rand.IntN(7) {
					case 0, 1, 2:
						m.fill(pick[uint64](s.Rand, 0, 0, 100<<10, 1<<20), 32)
					case 3:
						m.disk.SetFree(simdisk.Capacity)
					case 4:
						if restart := s.killOne(m); restart != nil {
							s.After(lasts, restart)
						}
					case 5:
						s.After(lasts, s.cutOff(m))
					case 6:
						s.After(lasts, s.slowApplying(m))
					}
					s.pass(s.Between(100*time.Millisecond, 4*time.Second))
				}
				stopWrites()
				stopLarge()
				s.pass(6 * time.Second)
				for _, m := range g.members {
					m.disk.SetFree(simdisk.Capacity)
				}
			})
		})
	}
}

// S121: calls that are refused pass through the log too, and the followers are slow to witness those entries.
func TestRefusedCallsDoNotFillTheLastOfAGroupsReserve(t *testing.T) {
	t.Parallel()
	for _, left := range []int64{6, 8} {
		for _, bytes := range []int{3 << 10, 28 << 10} {
			t.Run(fmt.Sprintf("%d 32nds left, calls of %d KiB", left, bytes>>10), func(t *testing.T) {
				scenario(t, cramped(1, 3), func(s *simulation) { s.outliveFlood(left, bytes) })
			})
		}
	}
}

func (s *simulation) outliveFlood(left int64, bytes int) {
	services, g := s.deployOn(0, 0), s.groups[0]
	followers := except(g.members, g.leader())
	for _, m := range followers {
		m.fill(0, left)
	}
	s.pass(3 * time.Second)
	resumes := []func(){s.slowApplying(followers[0]), s.slowApplying(followers[1])}
	for range 50 {
		for range 28 << 10 / bytes {
			s.ask(services[1], largeCall(bytes))
		}
		s.pass(20 * time.Millisecond)
	}
	for _, resume := range resumes {
		resume()
	}
	s.pass(5 * time.Second)
	s.delete(services[0])
	s.await(freedWithin, func() string { return unless(s.reached["event: deleted"] > 0, "the group can't delete a service") })
	for _, m := range g.members {
		m.disk.SetFree(simdisk.Capacity)
	}
}
