package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// withStripes makes a service of 4 MiB move in as many stripes as one of 256 MiB does.
func withStripes(replicas int) setup {
	shape := calm(2, replicas)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(256 << 10) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.PageBytes, t.CopyBytesPerSecond = 1<<10, 0
		return t
	}
	return shape
}

// countPassed adds up the pages that a group's replicas send each other, by the sender's index.
func (s *simulation) countPassed() map[uint16]int {
	tap, passed := s.Tap, map[uint16]int{}
	s.Tap = func(from, to grid.NodeID, frame []byte) {
		if tap(from, to, frame); grid.FrameKind(frame[0]) == grid.FramePage && from.Group == to.Group {
			passed[from.Index] += len(frame)
		}
	}
	return passed
}

func TestASourceSendsEachByteOnce(t *testing.T) {
	t.Parallel()
	const stateBytes = 4 << 20
	for _, c := range []struct{ replicas, services int }{{3, 1}, {7, 1}, {7, 20}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			scenario(t, withStripes(c.replicas), func(s *simulation) {
				order := new(apiv1.OrderRequest)
				for _, mover := range s.deployOn(make([]grid.GroupID, c.services)...) {
					s.fill(mover, stateBytes/c.services)
					order.Moves = append(order.Moves, to(mover, 1))
				}
				s.awaitCalls()
				sent, passed := s.countPages(), s.countPassed()
				for _, move := range s.give(order).Moves {
					s.expectDone(move.Id)
				}
				s.say("the source sent %d KiB, and the destination's replicas %v", *sent>>10, passed)
				s.expect(*sent < stateBytes*5/4, "the source sent %d bytes for a state of %d", *sent, stateBytes)
				leaders := passed[s.groups[1].leader().id.Index]
				s.expect(leaders < stateBytes/100, "the destination's leader passed on %d bytes", leaders)
			})
		})
	}
}

func TestALargeCopyThatHasItsSourceToItselfIsNotPassedOn(t *testing.T) {
	const stateBytes = 4 << 20
	shape := withStripes(7)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(256 << 10); l.Transfer.LoneBytes.Set(stateBytes / 2) }
	scenario(t, shape, func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, stateBytes)
		s.awaitCalls()
		passed := s.countPassed()
		s.move(mover, 1)
		for peer, bytes := range passed {
			s.expect(bytes < stateBytes/3, "replica %d passed on %d bytes", peer, bytes)
		}
	})
}

// One follower of the destination fails as a passer before the copy, or at one of its steps. The others get their copies, and the
// source still sends little more than one.
func TestACopyOutlivesAPasser(t *testing.T) {
	t.Parallel()
	const stateBytes, replicas, usualTime = 4 << 20, 7, 1500 * time.Millisecond
	faults := map[string]func(s *simulation, m *member){
		"is killed":   func(s *simulation, m *member) { m.kill() },
		"loses power": func(s *simulation, m *member) { s.cutPower([]*member{m}) },
		"is far away": func(s *simulation, m *member) { m.hardware.Latency = 200 * time.Millisecond },
		"is slow":     func(s *simulation, m *member) { m.hardware.Drag[world.Background] = 250 * time.Millisecond },
		"can't reach the source": func(s *simulation, m *member) {
			s.sever(func(from, to grid.NodeID) bool { return from == m.id && to.Group == 0 })
		},
		"damages its pages": func(s *simulation, m *member) {
			s.Forge = func(from, _ grid.NodeID, frame []byte) []byte {
				if from == m.id && grid.FrameKind(frame[0]) == grid.FramePage && len(frame) > 500 {
					frame = slices.Clone(frame)
					frame[len(frame)-1]++
				}
				return frame
			}
		},
	}
	// Each step is the first frame of its kind, once a quarter of the copy has come.
	steps := map[string]func(passer, from, to grid.NodeID, kind grid.FrameKind) bool{
		"before the move": nil,
		"as it is asked": func(passer, _, to grid.NodeID, kind grid.FrameKind) bool {
			return to == passer && kind == grid.FramePass
		},
		"as the source answers": func(passer, from, to grid.NodeID, kind grid.FrameKind) bool {
			return to == passer && from.Group == 0 && kind == grid.FramePage
		},
		"as it passes a page on": func(passer, from, _ grid.NodeID, kind grid.FrameKind) bool {
			return from == passer && kind == grid.FramePage
		},
	}
	for name, fault := range faults {
		for when, isStep := range steps {
			t.Run(name+" "+when, func(t *testing.T) {
				scenario(t, withStripes(replicas), func(s *simulation) {
					mover, passer := s.deployOn(0)[0], s.follower(s.groups[1])
					s.fill(mover, stateBytes)
					s.awaitCalls()
					defer s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 1})()
					sent, struck := s.countPages(), isStep == nil
					tap := s.Tap
					s.Tap = func(from, to grid.NodeID, frame []byte) {
						if tap(from, to, frame); !struck && *sent > stateBytes/4 && isStep(passer.id, from, to, grid.FrameKind(frame[0])) {
							struck = true
							s.After(0, func() { fault(s, passer) })
						}
					}
					if struck {
						fault(s, passer)
					}
					id := s.startMove(mover, 1)
					s.awaitPhase(id, phaseCopying)
					began := s.Now()
					s.awaitPhase(id, phaseMirroring)
					took, sentByThen := s.Now()-began, *sent
					s.expectDone(id)
					s.say("a majority's copies took %v, and the source sent %d KiB", took, sentByThen>>10)
					s.expect(struck, "the passer had no part in the copy")
					s.expect(sentByThen < stateBytes*3/2, "the source sent %d bytes for a state of %d", sentByThen, stateBytes)
					s.expect(took < usualTime+2*limits.Default().Transfer.FetchTimeout.Get(), "a majority's copies took %v", took)
					s.Forge = nil
					s.heal()
				})
			})
		}
	}
}
