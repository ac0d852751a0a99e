package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/stream"
)

// tapStreams shows f the header of each frame between groups.
func (s *simulation) tapStreams(f func(from, to grid.GroupID, h stream.Header)) {
	s.Tap = func(from, to grid.NodeID, frame []byte) {
		s.overhear(from, to, frame)
		if r := wire.Read(frame[1:]); grid.FrameKind(frame[0]) == grid.FrameSlices {
			f(from.Group, to.Group, stream.ReadHeader(&r))
		}
	}
}

func TestADistantGroupIsNotPolled(t *testing.T) {
	scenario(t, calm(2, 1), func(s *simulation) {
		services := s.deployOn(0, 1)
		s.groups[1].members[0].hardware.Latency = 250 * time.Millisecond
		polls := 0
		for range 5 { // the first call measures the distance
			s.askMany(services[0], services[1], 1)
			s.pass(2 * time.Second)
			s.tapStreams(func(_, _ grid.GroupID, h stream.Header) {
				if h.Poll {
					polls++
				}
			})
		}
		s.expect(polls == 0, "nothing was lost, but there were %d polls", polls)
		s.groups[1].members[0].hardware.Latency = 0
	})
}

func TestAMoveHurriesOnlyItsTwoEnds(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 1, 2)
		s.pass(time.Second)
		var frames, urgent [3]int
		s.tapStreams(func(from, to grid.GroupID, h stream.Header) {
			if from != grid.Registry {
				return
			}
			if frames[to]++; h.Urgent {
				urgent[to]++
			}
		})
		s.move(services[0], 1)
		s.expect(urgent[0] > 0 && urgent[1] > 0 && urgent[2] == 0 && frames[2] > 0, "of the frames %v, %v were urgent", frames, urgent)
	})
}

func TestStreamsFallSilentInAnIdleGrid(t *testing.T) {
	scenario(t, calm(6, 3), func(s *simulation) {
		services := s.deployOn(0, 1, 2, 3, 4, 5)
		for _, caller := range services {
			for _, callee := range services {
				s.ask(caller, relay(callee, 1))
			}
		}
		s.awaitCalls()
		s.pass(3 * time.Minute) // services forget their callers
		frames := 0
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			s.overhear(from, to, frame)
			if from.Group != to.Group && max(from.Group, to.Group) <= grid.Registry {
				frames++
			}
		}
		s.pass(10 * time.Second)
		s.expect(frames == 0, "%d frames passed between idle groups", frames)
	})
}
