package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/testing/sim/simdisk"
)

const attackSeeds = 4

// The full group hears its destination's word ahead of the stream, of moves that are cancelled and begun again. At last it hears all of it again.
func TestStepsThatWentAheadOfCancelledMovesDoNoHarm(t *testing.T) {
	t.Parallel()
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Replica.ReserveBytes.Set(1 << 20)
		l.Move.RoundsAboveBytes.Set(8 << 10)
	}
	for seed := range uint64(attackSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenarioWithSeed(t, 7100000+seed, shape, func(s *simulation) {
				services := s.deployOn(0, 0, 1)
				mover, caller, callee := services[0], services[1], services[2]
				s.hoard(mover, 2)
				mend := s.cutLinks(1, 0)
				s.outcomeOf(s.ask(caller, relay(callee, 5)))
				s.pass(time.Minute)
				for _, m := range s.groups[0].members {
					m.fill(0, 9)
				}
				s.pass(3 * time.Second)
				mend()
				free := func() {
					for _, m := range s.groups[0].members {
						m.disk.SetFree(simdisk.Capacity)
					}
				}
				defer free()
				for range 3 {
					id := s.startMove(mover, 1)
					s.expectEvent("a move's step went ahead of its stream")
					s.pass(s.Between(time.Millisecond, time.Second))
					if s.Chance(0.3) {
						s.cutPower(pick(s.Rand, s.groups...).members)()
					}
					if s.cancelMove(id); s.endOf(id).Phase == apiv1.Phase_PHASE_DONE {
						return
					}
				}
				id := s.startMove(mover, 1)
				if s.Chance(0.5) {
					s.pass(s.Between(time.Millisecond, time.Second))
					free()
				}
				s.expectDone(id)
			})
		})
	}
}

// What one leader took without its calls' bodies, the next may take whole. The audit wants one outcome for each, and no run of a rejected one.
func TestLeadersThatShedCallsMayFail(t *testing.T) {
	t.Parallel()
	for seed := range uint64(attackSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenarioWithSeed(t, 7100000+seed, cramped(2, 3), func(s *simulation) {
				s.queueBetween(200)
				for range 4 {
					s.pass(s.Between(time.Millisecond, 500*time.Millisecond))
					g := pick(s.Rand, s.groups...)
					if s.Chance(0.5) {
						s.cutPower(g.members)()
					} else {
						mend := s.cutOff(pick(s.Rand, g.members...))
						s.pass(s.Between(time.Millisecond, 2*time.Second))
						mend()
					}
				}
				for _, g := range s.groups {
					for _, m := range g.members {
						m.disk.SetFree(simdisk.Capacity)
					}
				}
			})
		})
	}
}
