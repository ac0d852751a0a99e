package sim

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// slowLinks gives each of some links this many Mbit/s, until the scenario concludes or mend is called.
func (s *simulation) slowLinks(mbits int, slow func(from, to grid.NodeID) bool) (mend func()) {
	s.ByteTime = func(from, to grid.NodeID) time.Duration {
		if slow(from, to) {
			return 8 * time.Microsecond / time.Duration(mbits)
		}
		return 0
	}
	return func() { s.ByteTime = nil }
}

func within(g grid.GroupID) func(from, to grid.NodeID) bool {
	return func(from, to grid.NodeID) bool { return from.Group == g && to.Group == g }
}

func toAndFrom(g grid.GroupID) func(from, to grid.NodeID) bool {
	return func(from, to grid.NodeID) bool { return (from.Group == g) != (to.Group == g) }
}

// countBytes adds up the frames that are sent on some links.
func (s *simulation) countBytes(counts func(from, to grid.NodeID) bool) *int {
	tap, sum := s.Tap, new(int)
	s.Tap = func(from, to grid.NodeID, frame []byte) {
		if tap(from, to, frame); counts(from, to) {
			*sum += len(frame)
		}
	}
	return sum
}

// paddedModule is a witness of this size. Each number gives another.
func paddedModule(number, size int) []byte {
	return append(testservice.Module(1), bytes.Repeat([]byte{byte(number)}, size)...)
}

// expectReplicatedOnce has links within a group of 3 take 8 s for something of 1 MB, which send gives to that group.
func (s *simulation) expectReplicatedOnce(g grid.GroupID, what string, send func(size int)) {
	const size, followers = 1_000_000, 2
	sent := s.countBytes(within(g))
	defer s.slowLinks(1, within(g))()
	send(size)
	s.pass(40 * time.Second)
	s.expect(*sent < 2*size*followers, "each follower was sent the %s %d times", what, *sent/size/followers)
}

func TestADeployIsLoggedOnceOnSlowLinks(t *testing.T) {
	if knownbug.Open(t, "S5000", `each follower was sent the module \d+ times`) {
		return
	}
	scenario(t, calm(1, 3), func(s *simulation) {
		s.expectReplicatedOnce(grid.Registry, "module", func(size int) { s.create(paddedModule(1, size), 0) })
	})
}

func TestALargeCallIsLoggedOnceOnSlowLinks(t *testing.T) {
	if knownbug.Open(t, "S5002", `each follower was sent the call \d+ times`) {
		return
	}
	scenario(t, calm(1, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.outcomeOf(s.ask(c, testservice.Task{}))
		s.expectReplicatedOnce(0, "call", func(size int) {
			from := s.newSession(c)
			from.patience = time.Minute // so every resend is the gateway's
			from.attempt = func(c *call) { s.attemptThrough(s.gateways[0], c) }
			s.perform(from, largeCall(size))
		})
	})
}

const methodLarge, largeResultBytes = "large", 1_000_000

// A talkative program has a query with a large result.
type talkative struct{ sandbox.Program }

func (p talkative) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	if string(m.Method) == methodLarge {
		return 1, h.Reply(make([]byte, largeResultBytes))
	}
	return p.Program.Run(h, m, fuel)
}

// expectResultsSentOnce makes large queries at once, through a gateway with slow links.
func expectResultsSentOnce(t *testing.T, mbits, queries int) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return talkative{p} }
		c, reader := s.deployOn(0)[0], s.gateways[0]
		s.writeThrough(reader, c)
		s.warmUp(reader, c)
		toReader := func(_, to grid.NodeID) bool { return to == reader.id }
		sent, ended := s.countBytes(toReader), 0
		defer s.slowLinks(mbits, toReader)()
		for range queries {
			query := router.Query{Address: []byte(c.address), Method: []byte(methodLarge), Caller: c.caller(), Timeout: 30 * time.Second}
			reader.router.Query([]router.Query{query}, func(router.Outcome) { ended++ })
		}
		s.await(waitLimit, func() string { return unless(ended == queries, "a query has not ended") })
		copies := float64(*sent) / float64(queries*largeResultBytes)
		s.expect(copies < 1.25, "each result was sent %.1f times", copies)
	})
}

// Each result takes longer than the wait before a resend.
func TestALargeResultCrossesASlowLinkOnce(t *testing.T) {
	if knownbug.Open(t, "S5003", `each result was sent [\d.]+ times`) {
		return
	}
	expectResultsSentOnce(t, 2, 4)
}

// Each result is quick, but waits behind the others.
func TestManyLargeResultsCrossALinkOnce(t *testing.T) {
	if knownbug.Open(t, "P5025", `each result was sent [\d.]+ times`) {
		return
	}
	expectResultsSentOnce(t, 32, 32)
}

// S5001
func TestALargeModuleReachesAFarGroup(t *testing.T) {
	const size = 3_000_000 // which takes 24 s
	scenario(t, calm(2, 3), func(s *simulation) {
		c := s.create(paddedModule(1, size), 0)[0]
		s.await(waitLimit, s.operator.pending)
		s.outcomeOf(s.ask(c, testservice.Task{}))
		sent := s.countBytes(toAndFrom(1))
		defer s.slowLinks(1, toAndFrom(1))()
		m := s.endOf(s.startMove(c, 1))
		s.expect(*sent < 2*size, "the module was sent %d times, and its move ended as %v %s", *sent/size, m.Phase, m.AbortReason)
	})
}

// S5006
func TestAMovesCommitDoesNotWaitBehindModules(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		hot, others := s.deployOn(0, 1)[0], new(apiv1.OrderRequest)
		for i := range 24 {
			others.Moves = append(others.Moves, to(s.create(paddedModule(i, 1<<20), 0)[0], 1))
			s.await(waitLimit, s.operator.pending)
		}
		s.pass(5 * time.Second)
		defer s.keepCalling(hot, 100*time.Millisecond, testservice.Task{})()
		id := s.pauseOnceChecked(hot)
		defer s.slowLinks(16, toAndFrom(1))()
		s.give(others)
		s.pass(2 * time.Second) // by when the modules would all be in the stream, at the pace of a fast link
		s.setPaused(id, false)
		s.pass(30 * time.Second)
		s.expect(s.longestWait(hot, 0) < 3*time.Second, "a call to the moved service waited %v", s.longestWait(hot, 0))
	})
}

func TestAnOrderOfSmallServicesReachesAFarGroup(t *testing.T) {
	if knownbug.Open(t, "P5004", `moves were aborted: .* with the service frozen`) {
		return
	}
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(limits.Default().Move.SmallBytes.Get()) }
	scenario(t, shape, func(s *simulation) {
		_, order := s.crowdOn(30, 400_000)
		for _, m := range s.groups[1].members {
			m.hardware.Latency = 50 * time.Millisecond // as in the buffer of a full link
		}
		defer s.slowLinks(4, toAndFrom(1))()
		var reasons []string
		for _, m := range s.give(order).Moves {
			if m = s.endOf(m.Id); m.Phase == apiv1.Phase_PHASE_ABORTED {
				reasons = append(reasons, m.AbortReason)
			}
		}
		s.expect(len(reasons) == 0, "%d moves were aborted: %s", len(reasons), strings.Join(slices.Compact(reasons), "; "))
	})
}

// Each page takes 2 s, which is four times FetchTimeout.
func TestASourceSendsEachByteOnceToAFarGroup(t *testing.T) {
	if knownbug.Open(t, "P5005", `the source sent the state \d+ times`) {
		return
	}
	const stateBytes = 4 << 20
	shape := calm(2, 7)
	shape.tuning = func() replica.Tuning { t := smallTuning(); t.PageBytes = replica.DefaultTuning().PageBytes; return t }
	scenario(t, shape, func(s *simulation) {
		c := s.deployOn(0)[0]
		s.fill(c, stateBytes)
		s.awaitCalls()
		sent := s.countPages()
		defer s.slowLinks(4, toAndFrom(1))()
		s.endOf(s.startMove(c, 1))
		s.expect(*sent < 2*stateBytes, "the source sent the state %d times", *sent/stateBytes)
	})
}

// The follower would replay its log in under 10 s, and its delta needs over a minute.
func TestAFollowerGivesUpASlowDeltaWhenItsGroupNeedsIt(t *testing.T) {
	if knownbug.Open(t, "S5008", `the follower kept its delta for`) {
		return
	}
	scenario(t, deltaShape(1, 3), func(s *simulation) {
		g := s.groups[0]
		services := s.deployOn(0, 0)
		stop := s.keepFull(g, services[0])
		leader, behind := g.leader(), s.follower(g)
		behind.hardware.Hung = []string{"machine"}
		s.pass(4 * time.Second)
		s.fill(services[1], deltaStateBytes)
		s.pass(time.Second)
		behind.hardware.Hung, s.Weather.BulkByte = nil, 20*time.Microsecond
		s.expectEvent("delta begun")
		stop()
		s.pass(time.Second)
		leader.kill()
		lost := s.Now()
		s.expectEvent("state opened after a delta")
		s.expect(s.Now()-lost < 3*time.Second, "the follower kept its delta for %v, while its group stood", s.Now()-lost)
		s.Weather.BulkByte = 0
		leader.start()
	})
}
