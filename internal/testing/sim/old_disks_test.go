package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// Two disks of seven are a minority, and a power cut loses no disk. The group may wait for the two machines that are
// slow to boot, but must not go on without the call that only they still have.
func TestAMinorityOfOldDisksLosesNoCallInAPowerCut(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replicas, old int }{{7, 1}, {7, 2}, {7, 3}, {5, 1}, {5, 2}} {
		t.Run(fmt.Sprintf("%d of %d", c.old, c.replicas), func(t *testing.T) {
			scenario(t, calm(1, c.replicas), func(s *simulation) {
				keeper, g := s.deployOn(0)[0], s.groups[0]
				others := except(g.members, g.leader())
				laggards, old := others[:c.replicas/2], others[c.replicas/2:][:c.old]
				late := except(except(g.members, laggards...), old...)
				for _, m := range old {
					m.backup = m.disk.Image()
				}
				var mends []func()
				for _, m := range laggards {
					mends = append(mends, s.cutOff(m))
				}
				s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))

				for _, m := range g.members {
					m.cutPower()
				}
				for _, mend := range mends {
					mend()
				}
				for _, m := range old {
					m.disk.Rewind(m.backup)
					m.spoiled = true
				}
				for _, m := range except(g.members, late...) {
					m.start()
				}
				s.ask(keeper, testservice.Task{Writes: 1})
				s.pass(5 * time.Second)
			})
		})
	}
}

// This is the price: with one machine dead, a power cut takes an operator, unless that one has chosen otherwise beforehand.
func TestAfterAPowerCutAGroupWaitsForAllItsReplicasOrAnOperator(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{5, 7} {
		for _, way := range []string{"the last one starts", "trust-disks", "--old-disks 1"} {
			t.Run(fmt.Sprintf("%d replicas, %s", replicas, way), func(t *testing.T) {
				shape := calm(1, replicas)
				shape.oneOldDisk = way == "--old-disks 1"
				scenario(t, shape, func(s *simulation) {
					keeper, g := s.deployOn(0)[0], s.groups[0]
					s.cutPower(g.members)
					s.restart(g.members[1:])
					call := s.ask(keeper, testservice.Task{Writes: 1})
					s.pass(15 * time.Second)
					s.expect((call.outcome != nil) == shape.oneOldDisk, "the call's outcome is %v", call.outcome)
					for _, m := range g.members[1:] {
						s.expect(strings.Contains(m.replica.Health().WaitingFor, "trust-disks") != shape.oneOldDisk, "its status is wrong: %v", m)
					}
					switch way {
					case "the last one starts":
						g.members[0].start()
					case "trust-disks":
						s.trustDisks(g)
					}
					s.outcomeOf(call)
				})
			})
		}
	}
}

// trustDisks does what the command does, and returns how to deliver its second request again.
func (s *simulation) trustDisks(g *group) (resend func()) { return s.vouch(g.members[0]) }

// The operator's word is true of the disks that are running when it is given. It must not be taken for one that is
// rolled back afterwards, and is then a minority of one.
func TestTrustDisksDoesNotVouchForADiskThatStartsLater(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		delay  time.Duration
		resent bool
	}{"10 s later": {10 * time.Second, false}, "40 s later": {40 * time.Second, false}, "and a copy of the word comes late": {40 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				keeper, g := s.deployOn(0)[0], s.groups[0]
				stayed, restarted, dead := g.members[0], g.members[1], g.members[2]
				dead.kill()
				restarted.kill()
				restarted.start()
				s.pass(3 * time.Second)
				resend := s.trustDisks(g)
				s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
				dead.start()
				s.await(waitLimit, s.unreadyReplicas)
				s.pass(c.delay)

				dead.backup = dead.disk.Image()
				mend := s.cutOff(stayed)
				s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
				s.cutOff(restarted)
				s.rewind(dead)()
				mend()
				if c.resent {
					s.pass(time.Second)
					resend()
				}
				s.ask(keeper, testservice.Task{Writes: 1})
				s.pass(10 * time.Second)
			})
		})
	}
}

// S4104. No disk is old, and no machine has lost power. But a process that starts can't show that.
func TestKilledProcessesServeWithoutTheirMinority(t *testing.T) {
	if knownbug.Open(t, "S4104", `six of seven have not answered`) {
		return
	}
	scenario(t, calm(1, 7), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		for _, m := range g.members {
			m.kill()
		}
		s.restart(g.members[1:])
		call := s.ask(keeper, testservice.Task{Writes: 1})
		s.pass(15 * time.Second)
		s.expect(call.outcome != nil, "six of seven have not answered")
	})
}
