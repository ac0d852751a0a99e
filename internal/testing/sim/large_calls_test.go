package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// largeCall takes room in the log, and leaves nothing in its service.
func largeCall(bytes int) testservice.Task {
	return testservice.Task{Ending: testservice.Reject, Path: []string{strings.Repeat("x", bytes)}}
}

// outliveLargeCalls leaves some disks just their reserve of 1 MiB, and after a while sends one service six large calls
// at once. Another must still be served.
func (s *simulation) outliveLargeCalls(full []*member, after time.Duration, bytes int) (large []*call) {
	services := s.deployOn(0, 0)
	for _, m := range full {
		m.fill(0, 32)
	}
	s.pass(after)
	for range 6 {
		large = append(large, s.ask(services[0], largeCall(bytes)))
	}
	s.pass(10 * time.Second)
	small := s.ask(services[1], testservice.Task{})
	s.pass(10 * time.Second)
	s.expect(small.outcome != nil, "a small call has no outcome\n%s", s.describe())
	for _, m := range full {
		m.disk.SetFree(simdisk.Capacity)
	}
	return large
}

func TestLargeCallsDoNotStopAFullGroup(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{450 << 10, 900 << 10} {
		t.Run(fmt.Sprint(bytes>>10, " KiB, all full"), func(t *testing.T) {
			scenarioWithSeed(t, 7200100, cramped(1, 3), func(s *simulation) {
				for _, c := range s.outliveLargeCalls(s.groups[0].members, 3*time.Second, bytes) {
					s.expect(c.outcome != nil || bytes > 512<<10, "a call that fits has no outcome")
				}
			})
		})
		t.Run(fmt.Sprint(bytes>>10, " KiB, the followers full"), func(t *testing.T) {
			scenario(t, cramped(1, 3), func(s *simulation) {
				s.outliveLargeCalls(except(s.groups[0].members, s.groups[0].leader()), 3*time.Second, bytes)
			})
		})
	}
}

// The leader takes the calls before it has heard that the disks are full.
func TestLargeCallsDoNotStopAGroupWhoseDisksFillJustThen(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for _, bytes := range []int{250 << 10, 900 << 10} {
			for _, full := range []int{replicas/2 + 1, replicas} {
				t.Run(fmt.Sprintf("%d KiB, %d of %d full", bytes>>10, full, replicas), func(t *testing.T) {
					scenario(t, cramped(1, replicas), func(s *simulation) {
						leaderLast := append(except(s.groups[0].members, s.groups[0].leader()), s.groups[0].leader())
						s.outliveLargeCalls(leaderLast[:full], 0, bytes)
					})
				})
			}
		}
	}
}

// The calls wait in its queue when it finds that its disk has filled, and it has nobody to give way to.
func TestLargeCallsDoNotStopAGroupOfOne(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{250 << 10, 900 << 10} {
		t.Run(fmt.Sprint(bytes>>10, " KiB"), func(t *testing.T) {
			scenario(t, cramped(1, 1), func(s *simulation) {
				s.outliveLargeCalls(s.groups[0].members, 0, bytes)
				stepsDown := s.reached["event: entry taken back for lack of disk space"]
				s.needs(stepsDown > 0) // or else it saw the full disk before it took the calls
				s.expect(stepsDown <= 1, "it should step down once")
			})
		})
	}
}

// No entry is large for the leader's own disk.
func TestLargeCallsDoNotStopAGroupWhoseLeaderHasALargerReserve(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{250 << 10, 900 << 10} {
		t.Run(fmt.Sprint(bytes>>10, " KiB"), func(t *testing.T) {
			shape, reserve := calm(1, 3), int64(crampedReserve)
			shape.limits = func(l *limits.Set) { l.Replica.ReserveBytes.Set(reserve) }
			scenario(t, shape, func(s *simulation) {
				g := s.groups[0]
				s.deployOn(0)
				large := s.follower(g)
				large.kill()
				reserve *= 16
				large.start()
				reserve /= 16
				s.awaitReady(large)
				for tries := 0; s.awaitLeader(g) != large; tries++ {
					s.expect(tries < 100, "it is never elected")
					leader := g.leader()
					leader.kill()
					s.pass(5 * time.Second)
					leader.start()
					s.awaitReady(leader)
				}
				s.pass(5 * time.Second)
				s.expect(g.leader() == large, "another leads")
				s.outliveLargeCalls(except(g.members, large), 0, bytes)
			})
		})
	}
}

// The leader is needed for every majority, and votes for no replica that lacks its entry.
func TestLargeCallsDoNotStopABareMajorityWhoseDisksFillJustThen(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		followers := except(s.groups[0].members, s.awaitLeader(s.groups[0]))
		mend := s.cutOff(followers[0])
		s.outliveLargeCalls(followers[1:], 0, 250<<10)
		mend()
	})
}

// The power fails before the entry has been taken back. Replicas that have restarted count only once they hold a new entry.
func TestLargeCallsDoNotStopAGroupThatRestartsAsItsDisksFill(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		g := s.groups[0]
		followers := except(g.members, s.awaitLeader(g))
		s.After(3*time.Second, func() { s.cutPower(g.members)() })
		s.outliveLargeCalls(followers, 0, 900<<10)
	})
}

// S101. Those two stories, with all sizes that a real entry can have beside its reserve.
func TestLargeCallsOfAnySizeLeaveALogThatCanBeCut(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		for kib := 70; kib <= 330; kib += 20 {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d replicas, %d KiB, restarts %t", replicas, kib, restarts), func(t *testing.T) {
					scenarioWithSeed(t, uint64(kib), cramped(1, replicas), func(s *simulation) {
						g := s.groups[0]
						full := except(g.members, s.awaitLeader(g))
						if restarts {
							s.After(3*time.Second, func() { s.cutPower(g.members)() })
						} else {
							for _, m := range full[:replicas/2] {
								defer s.cutOff(m)()
							}
							full = full[replicas/2:]
						}
						s.outliveLargeCalls(full, 0, kib<<10)
					})
				})
			}
		}
	}
}

// Calls that the group has taken still wait in its state, which no checkpoint has space for. About one size in twenty does that.
func TestLargeCallsDoNotStopAGroupThatRestartsAmongThem(t *testing.T) {
	if knownbug.Open(t, "S101", `a small call has no outcome`) {
		return
	}
	for _, replicas := range []int{3, 5} {
		for kib := 70; kib <= 330; kib += 4 {
			t.Run(fmt.Sprintf("%d replicas, %d KiB", replicas, kib), func(t *testing.T) {
				scenarioWithSeed(t, uint64(kib), cramped(1, replicas), func(s *simulation) {
					g := s.groups[0]
					followers := except(g.members, s.awaitLeader(g))
					s.After(50*time.Millisecond, func() { s.cutPower(g.members)() })
					s.outliveLargeCalls(followers, 0, kib<<10)
				})
			})
		}
	}
}
