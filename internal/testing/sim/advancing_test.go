package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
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
