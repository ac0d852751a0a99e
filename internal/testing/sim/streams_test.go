package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/stream"
	"meridian/internal/testing/sim/testservice"
)

// askMany has a service make calls to another, each in an entry and so in a slice of its own.
func (s *simulation) askMany(caller, callee *service, n int) {
	for range n {
		s.ask(caller, testservice.Task{Ending: testservice.AfterCalls, Path: []string{callee.address}, Fan: 4})
		s.pass(10 * time.Millisecond)
	}
}

// expectCallsWithin waits for all calls' outcomes, and fails if that takes longer than a limit.
func (s *simulation) expectCallsWithin(limit time.Duration) {
	began := s.Now()
	s.awaitCalls()
	s.expect(s.Now()-began < limit, "the last outcome came after %v", s.Now()-began)
}

// No leader changes after the loss, so nothing but a poll can show it.
func TestAStreamGoesOnAfterAFullWindowWasLost(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Replica.FlightBytes.Set(1 << 10) }
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1)
		restart := s.cutPower(s.groups[1].members)
		s.askMany(services[0], services[1], 100)

		// The whole window is sent to the new leader in one frame, and lost.
		lose := false
		s.Tap = func(_, _ grid.NodeID, frame []byte) { lose = grid.FrameKind(frame[0]) == grid.FrameSlices }
		mend := s.sever(func(from, to grid.NodeID) bool { return lose && from.Group == 0 && to.Group == 1 })
		restart()
		s.pass(5 * time.Second)
		mend()
		s.expectCallsWithin(500 * time.Millisecond)
	})
}

func TestSlicesThatHadNoRoomAreAskedForAsSoonAsThereIsSome(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Replica.MaxQueuedBytes.Set(1 << 10) }
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1)
		mend := s.cutLinks(0, 1)
		s.askMany(services[0], services[1], 100)
		mend()
		s.expectCallsWithin(700 * time.Millisecond)
		s.expectEvent("no room for a slice")
	})
}

func TestClientsCallsThatHadNoRoomAreSentAgainAtOnce(t *testing.T) {
	shape := calm(1, 3)
	shape.limits = func(l *limits.Set) {
		l.Replica.MaxQueuedBytes.Set(4 << 10)
		l.Router.FrameBytes.Set(512)
	}
	scenario(t, shape, func(s *simulation) {
		callee := s.deployOn(0)[0]
		for range 200 {
			s.ask(callee, testservice.Task{})
		}
		s.expectCallsWithin(700 * time.Millisecond)
		s.expectEvent("no room for clients' calls")
	})
}

// S740.
func TestWhatManyGroupsHaveHeldForOneIsNotSentOverAndOver(t *testing.T) {
	const groups = 13
	shape := calm(groups, 1)
	shape.limits = func(l *limits.Set) { // a 256th of the defaults
		l.Replica.MaxQueuedBytes.Set(64 << 10)
		l.Replica.FlightBytes.Set(16 << 10)
		l.Replica.EntryBytes.Set(4 << 10)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deploy(groups)
		for _, caller := range services {
			for _, callee := range services {
				s.ask(caller, relay(callee, 1))
			}
		}
		s.awaitCalls()
		mend := s.sever(func(from, to grid.NodeID) bool { return from.Group < groups && to.Group == 0 })
		for range 100 {
			for _, caller := range services[1:] {
				s.ask(caller, testservice.Task{Ending: testservice.AfterCalls, Path: []string{services[0].address}, Fan: 24})
			}
			s.pass(10 * time.Millisecond)
		}

		sent, needed, highest := 0, 0, map[grid.GroupID]uint64{}
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			if s.overhear(from, to, frame); to.Group != 0 || grid.FrameKind(frame[0]) != grid.FrameSlices {
				return
			}
			r := wire.Read(frame[1:])
			for number := stream.ReadHeader(&r).First; r.More(); number++ {
				size := len(r.Bytes())
				if sent += size; number > highest[from.Group] {
					needed, highest[from.Group] = needed+size, number
				}
			}
		}
		mend()
		s.awaitCalls()
		t.Logf("%d bytes were sent, for %d", sent, needed)
		s.expect(needed > 4*64<<10 && sent < 2*needed, "%d bytes were sent, for %d", sent, needed)
	})
}

// S1040. Each of these messages fills a turn, and a round had only one: they took a round trip each.
func TestABacklogOfSmallCallsDrainsHoweverShortAStreamIsKept(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Machine.LongStreamBytes.Set(1)
		l.Machine.SliceBytes.Set(14)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1)
		s.Weather.Delay = 2 * time.Millisecond
		for range 200 {
			s.ask(services[0], testservice.Task{Ending: testservice.AfterCalls, Path: []string{services[1].address}, Fan: 12})
		}
		s.expectCallsWithin(10 * time.Second)
	})
}
