package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// S808: small frames arrive, and large ones don't.
func TestAFollowerThatGetsNoEntriesIsNotReady(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		sick := s.follower(g)
		s.Forge = func(_, to grid.NodeID, frame []byte) []byte {
			if to == sick.id && len(frame) > 1500 {
				return nil
			}
			return frame
		}
		s.outcomeOf(s.ask(c, testservice.Task{Path: []string{strings.Repeat("x", 4<<10)}}))
		s.expectOnlyUnready(sick, "entries from its leader")
		s.Forge = nil
		s.await(2*time.Second, s.unreadyReplicas)
	})
}

// S812: a group that needs this replica would stop long before it is hundreds of entries behind.
func TestAFollowerThatAppliesNothingInAQuietGroupIsNotReady(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, sick := s.deployOn(0)[0], s.follower(s.groups[0])
		sick.hardware.Hung = []string{"machine"}
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		s.expectOnlyUnready(sick, "has applied no entry")
		sick.hardware.Hung = nil
		s.await(2*time.Second, s.unreadyReplicas)
	})
}

func (s *simulation) expectOnlyUnready(sick *member, words string) {
	s.pass(6 * time.Second)
	for range 20 {
		for _, m := range sick.group.members {
			s.expect(m.replica.Health().Ready == (m != sick), "%v", m)
		}
		s.expect(strings.Contains(sick.replica.Health().WaitingFor, words), "%v", sick)
		s.pass(time.Second)
	}
}

// S809: every election needs the slow replica's vote.
func TestAGroupElectsThoughANeededVoteIsSlow(t *testing.T) {
	t.Parallel()
	for _, flush := range []time.Duration{600 * time.Millisecond, 2 * time.Second} {
		for name, depose := range map[string]func(s *simulation, g *group, slow *member){
			"a bare majority": func(_ *simulation, g *group, slow *member) {
				except(g.members, g.leader(), slow)[0].kill()
				g.leader().kill()
			},
			"a power cut": func(s *simulation, g *group, slow *member) {
				g.leader().hardware = slow.hardware
				s.cutPower(g.members)()
			},
		} {
			t.Run(fmt.Sprint(name, ", flushes of ", flush), func(t *testing.T) {
				scenario(t, calm(1, 5), func(s *simulation) {
					c, g := s.deployOn(0)[0], s.groups[0]
					slow := s.follower(g)
					slow.hardware.Floor[world.Sync] = flush
					s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
					depose(s, g, slow)
					s.expectServed(c, testservice.Task{Writes: 1}, 20*flush)
					for _, m := range g.members {
						m.hardware.Floor[world.Sync] = 0
					}
				})
			})
		}
	}
}

func TestAGroupElectsAfterAPowerCutThoughSomeReplicasAreFarAway(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		for _, m := range except(g.members, g.leader())[:2] {
			m.hardware.Latency = 2 * time.Second
		}
		s.cutPower(g.members)()
		s.expectServed(c, testservice.Task{Writes: 1}, 40*time.Second)
	})
}

// S812: the leader commits with two followers, of which one runs nothing. The other reaches everybody.
func TestALeaderWhoseEntriesAreNotVerifiedGivesWay(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		leader := g.leader()
		followers := except(g.members, leader)
		s.sever(func(from, to grid.NodeID) bool {
			return from == leader.id && among(followers[2:], to) || to == leader.id && among(followers[2:], from)
		})
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		followers[0].hardware.Hung = []string{"machine"}
		s.expectServed(c, testservice.Task{Writes: 1}, 8*time.Second)
		followers[0].hardware.Hung = nil
	})
}

// K78: a copy is stalled, nobody can abort its move, and the replicas that the leader doesn't hear are dead.
func TestTheLeadDoesNotGoRoundForTheSakeOfDeadReplicas(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		followers := except(g.members, g.leader())
		followers[1].kill()
		followers[2].kill()
		s.sever(func(from, to grid.NodeID) bool { return from == followers[0].id && to.Group == 0 })
		s.startMove(mover, g.id)
		s.pass(2 * time.Second)
		s.killGroup(s.registry)
		s.pass(time.Minute)
		s.expect(s.handOvers() == 0, "the lead was handed over %d times", s.handOvers())
	})
}

// S813: with only one caller, the leader's cache never gets so full that its machine stops.
func TestALeaderGivesWayOnlyIfItsStoreAloneHoldsWritersUp(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ alone, smallCache bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			shape, alone := calm(1, 3), c.alone
			if c.smallCache { // S1460
				shape.tuning = func() replica.Tuning {
					t := smallTuning()
					t.CacheBytes = 512 << 10
					return t
				}
			}
			shape.limits = func(l *limits.Set) {
				l.Replica.MaxDirtyBytes.Set(256 << 10)
				l.Host.WriteBurst.Set(time.Second)
				l.Host.KiBWriteTime.Set(10 * time.Millisecond)
			}
			scenario(t, shape, func(s *simulation) {
				c, g := s.deployOn(0)[0], s.groups[0]
				first := g.leader()
				for _, m := range g.members {
					if m == first || !alone {
						m.hardware.Floor[world.Background] = 2 * time.Second
					}
				}
				for began := s.Now(); s.Now()-began < 15*time.Second; s.pass(20 * time.Millisecond) {
					s.outcomeOf(s.ask(c, testservice.Task{Keys: 10000, Writes: 40, ValueBytes: 1000}))
				}
				why := first.ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth().GetGaveWay().GetWaitsFor()
				if alone {
					s.expect(s.handOvers() == 1 && why == "its store's disk", "the lead was handed over %d times, for %q", s.handOvers(), why)
				} else {
					s.expect(s.handOvers() == 0, "the lead was handed over %d times, for %q", s.handOvers(), why)
				}
				for _, m := range g.members {
					m.hardware.Floor[world.Background] = 0
				}
			})
		})
	}
}
