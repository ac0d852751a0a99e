package sim

import (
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

const deltaStateBytes = 4 << 20

// deltaShape keeps all of the log, and has each entry take a step's time, in a replay too.
func deltaShape(groups, replicas int) setup {
	shape := scaledDown(groups, replicas)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.KeepLogBytes = replica.DefaultTuning().KeepLogBytes
		return t
	}
	scale := shape.limits
	shape.limits = func(l *limits.Set) {
		scale(l)
		l.Replica.FeedEntries.Set(1)
		l.Replica.EarlyReplayBytes.Set(1) // or the machine would have a task for each of those, and each would take that time
		l.Consensus.BusyBytes.Set(1)      // so that old entries come as slowly as on a real busy leader
		l.Consensus.BackfillRate.Set(128 << 10)
		l.Consensus.MaxMessageBytes.Set(4 << 10)
	}
	return shape
}

// keepFull gives a group's machines no time to spare, so that a replay would never end. It returns once all have a checkpoint.
func (s *simulation) keepFull(g *group, busy *service) (stop func()) {
	s.fill(busy, deltaStateBytes)
	s.awaitCalls()
	for _, m := range g.members {
		m.hardware.Floor[world.Compute] = entryTime
	}
	stop = s.keepCalling(busy, busyCallGap, testservice.Task{Keys: 300, Writes: 1, ValueBytes: 500})
	s.pass(5 * time.Second)
	return stop
}

// countDeltas adds up the bytes that each replica sends for catch-ups.
func (s *simulation) countDeltas() map[grid.NodeID]int {
	tap, sent := s.Tap, map[grid.NodeID]int{}
	s.Tap = func(from, to grid.NodeID, frame []byte) {
		if tap(from, to, frame); grid.FrameKind(frame[0]) == grid.FrameCatchUp {
			sent[from] += len(frame)
		}
	}
	return sent
}

func (s *simulation) expectNoneSentItsState(sent map[grid.NodeID]int, g *group, mostBytes int) {
	for _, m := range g.members {
		s.expect(sent[m.id] < mostBytes, "%v has sent %d bytes", m.id, sent[m.id])
	}
	s.expect(s.reached["event: catch-up begun"] == 0, "a replica has given up its state")
}

func (m *member) trails() string {
	h, leader := m.replica.Health(), m.group.leader()
	return unless(h.Ready && leader != nil && h.Applied+uint64(time.Second/2/entryTime) >= leader.replica.Health().Commit, m.String())
}

func TestAReturningMinorityIsLevelWithinThreeSeconds(t *testing.T) {
	scenario(t, deltaShape(1, 7), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		stop := s.keepFull(g, services[0])
		leader := g.leader()
		away := except(g.members, leader)[:3]
		for _, m := range away {
			m.kill()
		}
		s.pass(15 * time.Second)
		sent, returned := s.countDeltas(), s.Now()
		for _, m := range away {
			m.start()
		}
		for _, m := range away {
			s.await(waitLimit, m.trails)
		}
		s.expect(s.Now()-returned < 3*time.Second, "they were level after %v", s.Now()-returned)
		s.expect(s.reached["event: log skipped"] >= len(away), "the logs have not skipped")
		s.expect(sent[leader.id] < 1<<10, "the leader has sent %d bytes", sent[leader.id])
		s.expectNoneSentItsState(sent, g, deltaStateBytes/2)
		stop()
		leader.kill()
		waited := s.outcomeOf(s.ask(services[1], testservice.Task{})).waited
		s.expect(waited < time.Second, "the lost leader cost a call %v", waited)
		leader.start()
	})
}

func TestAFollowerKeepsAWholeStateWhateverStopsItsDelta(t *testing.T) {
	t.Parallel()
	type stopper func(s *simulation, receiver, sender *member) (undo func())
	powerCut := func(s *simulation, receiver, _ *member) func() { return s.cutPowerInWrite(receiver) }
	for name, c := range map[string]struct {
		event string
		stop  stopper
		shows string
	}{
		"a power cut in the fetch":      {"delta begun", powerCut, "write torn"},
		"a power cut after the install": {"delta installed", powerCut, "write torn"},
		"a power cut as its log skips":  {"log skipped", powerCut, "write torn"},
		"its sender is killed":          {"delta begun", func(s *simulation, _, sender *member) func() { return s.killOne(sender) }, "event: delta given up"},
		"its disk fills": {"delta begun", func(_ *simulation, receiver, _ *member) func() {
			receiver.fill(0, 32)
			return func() { receiver.disk.SetFree(1 << 40) }
		}, "event: delta given up"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, deltaShape(1, 5), func(s *simulation) {
				g := s.groups[0]
				stop := s.keepFull(g, s.deployOn(0)[0])
				m := s.follower(g)
				m.kill()
				s.pass(10 * time.Second)
				sent := s.countDeltas()
				m.start()
				for deadline := s.Now() + 5*time.Second; s.reached["event: "+c.event] == 0; s.pass(100 * time.Microsecond) {
					s.expect(s.Now() < deadline, "there was no %q", c.event)
				}
				sender := m
				for _, peer := range except(g.members, m) {
					if sender == m || sent[peer.id] > sent[sender.id] {
						sender = peer
					}
				}
				undo := c.stop(s, m, sender)
				s.pass(4 * time.Second)
				undo()
				s.await(waitLimit, func() string { return unless(m.running(), "it is down") })
				stop()
				s.await(waitLimit, m.trails)
				s.expect(s.reached["event: catch-up begun"] == 0, "it has given up its state")
				s.expect(s.reached[c.shows] > 0, "there was no %q", c.shows)
			})
		})
	}
}

func TestADeltaSendsOnlyTheServiceThatHasArrivedWhole(t *testing.T) {
	const arrivingBytes = 1 << 20
	scenario(t, deltaShape(2, 3), func(s *simulation) {
		services, g := s.deployOn(0, 0, 1, 1), s.groups[0]
		busy, leaving, arriving, staged := services[0], services[1], services[2], services[3]
		s.fill(leaving, deltaStateBytes)
		s.fill(staged, deltaStateBytes)
		s.fill(arriving, arrivingBytes)
		s.awaitCalls()
		stagedMove := s.stage(staged, 0)
		stop := s.keepFull(g, busy)
		m := s.follower(g)
		m.kill()
		s.ask(leaving, testservice.Task{Keys: 100, Writes: 10})
		s.move(leaving, 1)
		s.move(arriving, 0)
		s.pass(5 * time.Second)
		sent, fromSource := s.countDeltas(), s.countPages()
		m.start()
		s.await(waitLimit, m.trails)
		s.expect(s.reached["event: delta installed"] > 0, "it has replayed the log")
		s.expectNoneSentItsState(sent, g, 2*arrivingBytes)
		s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(staged, 0)}})
		s.expectDone(stagedMove)
		s.await(waitLimit, m.trails)
		s.expect(*fromSource < deltaStateBytes/2, "the staged copy was fetched again: %d bytes", *fromSource)
		stop()
	})
}

// The move may be committed on the word of the leader and the slow follower, and must then outlive the leader.
func TestASlowFollowerKeepsACopyThatItsPeerLacks(t *testing.T) {
	scenario(t, deltaShape(2, 3), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[0]
		s.fill(services[1], 1<<20)
		stop := s.keepFull(g, services[0])
		followers := except(g.members, g.leader())
		holder, lacking := followers[0], followers[1]
		mendCopier := s.sever(func(from, to grid.NodeID) bool { return from == lacking.id && to.Group == 1 })
		id := s.startMove(services[1], 0)
		s.awaitPhase(id, phaseExpect)
		mendRegistry := s.cutLinks(grid.Registry, 1) // so the source won't freeze
		s.awaitPhase(id, phaseChecked)
		installed := s.reached["event: delta installed"]
		holder.hardware.Floor[world.Compute] = 4 * entryTime
		s.pass(6 * time.Second)
		s.expect(s.reached["event: delta installed"] == installed, "it has given up its copy")
		s.expect(s.reached["event: delta declined for the sake of a copy"] > 0, "it has asked for no state: %v", holder)
		holder.hardware.Floor[world.Compute] = 0
		mendCopier()
		mendRegistry()
		stop()
	})
}

// stuckShape keeps little of the log, and takes no state for small.
func stuckShape(groups, replicas int) setup {
	shape := calm(groups, replicas)
	shape.limits = func(l *limits.Set) { l.CatchUp.SmallState.Set(1) }
	return shape
}

// leaveBehindTheLog has a follower miss writes to a service, until no log has them all. Then it returns.
func (s *simulation) leaveBehindTheLog(g *group, written *service, lasts time.Duration, remove func(*member) func()) *member {
	s.awaitCalls()
	s.pass(time.Minute) // until all have a checkpoint
	m := s.follower(g)
	defer remove(m)()
	for range 40 {
		s.outcomeOf(s.ask(written, testservice.Task{Keys: 20, Writes: 1, ValueBytes: 500}))
		s.outcomeOf(s.ask(written, largeCall(64<<10)))
	}
	s.pass(lasts)
	return m
}

func TestAFollowerThatIsBehindTheLeadersLogFetchesOnlyWhatDiffers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		written int // of a small and a large service
		away    time.Duration
		event   string
	}{
		"a peer knows what has changed": {1, 3 * time.Second, "delta installed"},
		"a small service has changed":   {0, 2 * time.Minute, "delta without a history"},
		"most of the state has":         {1, 2 * time.Minute, "delta declined for its size"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, stuckShape(1, 5), func(s *simulation) {
				services, g := s.deployOn(0, 0), s.groups[0]
				s.fill(services[1], deltaStateBytes)
				s.leaveBehindTheLog(g, services[c.written], c.away, s.killOne)
				sent := s.countDeltas()
				s.expectEvent("log rebased")
				s.expectEvent(c.event)
				if s.await(waitLimit, s.unreadyReplicas); s.reached["event: delta declined for its size"] == 0 {
					s.expectNoneSentItsState(sent, g, deltaStateBytes/4)
				}
			})
		})
	}
}

// A follower that had counted is cut off until it is behind the leader's log. It keeps its old state, and must not count with that.
func TestAFollowerDoesNotCountUntilItsDeltaHasClosedTheGapInItsLog(t *testing.T) {
	scenario(t, stuckShape(1, 5), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		s.fill(service, deltaStateBytes)
		m := s.leaveBehindTheLog(g, service, 3*time.Second, s.cutOff)
		m.hardware.Latency = 50 * time.Millisecond
		for deadline := s.Now() + 10*time.Second; s.reached["event: delta installed"] == 0; s.pass(time.Millisecond) {
			s.expect(s.Now() < deadline, "it has installed no delta")
			s.expect(s.reached["event: delta begun"] == 0 || m.replica.Health().Role == "recovering", "it counts: %v", m)
		}
	})
}

func TestAStuckFollowerThatGetsNoDeltaFetchesAWholeState(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(s *simulation, m *member) (undo func()){
		"it has no other follower": func(s *simulation, m *member) func() {
			return s.killOne(except(except(m.group.members, m), m.group.leader())[0])
		},
		"its sender is lost": func(s *simulation, m *member) func() {
			s.expectEvent("delta begun")
			return s.killOne(except(except(m.group.members, m), m.group.leader())[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, stuckShape(1, 3), func(s *simulation) {
				service := s.deployOn(0)[0]
				s.fill(service, deltaStateBytes)
				m := s.leaveBehindTheLog(s.groups[0], service, 3*time.Second, s.killOne)
				m.hardware.Latency = 50 * time.Millisecond
				s.expectEvent("log rebased")
				defer hinder(s, m)()
				s.await(15*time.Second, m.behind)
				s.needs(s.reached["event: catch-up done"] > 0)
			})
		})
	}
}

func TestAFollowerThatHasMissedACopyFetchesOnlyThatService(t *testing.T) {
	scenario(t, stuckShape(2, 5), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[0]
		s.fill(services[0], deltaStateBytes)
		s.fill(services[1], deltaStateBytes/4)
		s.awaitCalls()
		s.pass(time.Minute)
		m := s.follower(g)
		m.kill()
		s.move(services[1], 0)
		s.pass(2 * time.Minute)
		sent := s.countDeltas()
		m.start()
		s.expectEvent("waited for a copy")
		s.await(waitLimit, m.behind)
		s.expect(s.reached["event: delta installed"] > 0, "it has fetched no delta")
		s.expectNoneSentItsState(sent, g, deltaStateBytes/2)
	})
}

// It is far away, and fetches few copies ahead, so one takeover after another would take far longer.
func TestAFollowerThatReturnsAfterManyMovesTakesThemInOneDelta(t *testing.T) {
	shape := calm(2, 5)
	shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1 << 10); l.Replica.MaxLaterCopies.Set(1) }
	scenario(t, shape, func(s *simulation) {
		g, movers := s.groups[1], s.deployOn(make([]grid.GroupID, 60)...)
		for _, c := range movers {
			s.fill(c, 4<<10)
			s.awaitCalls()
		}
		m := s.follower(g)
		m.kill()
		for _, c := range movers {
			s.move(c, g.id)
		}
		m.hardware.Latency = 200 * time.Millisecond
		m.start()
		returned := s.Now()
		s.await(waitLimit, m.behind)
		s.expect(s.Now()-returned < 6*time.Second && s.reached["event: catch-up begun"] == 0, "it was level after %v", s.Now()-returned)
	})
}

// Without it the group verifies nothing, so no peer can write another checkpoint.
func TestAFollowerThatItsGroupWaitsForTakesAPeersLastCheckpoint(t *testing.T) {
	scenario(t, deltaShape(1, 5), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		stop := s.keepFull(g, services[0])
		followers := except(g.members, g.leader())
		late := followers[0]
		late.hardware.Hung = []string{"machine"}
		s.pass(15 * time.Second)
		stop()
		defer s.killOne(followers[1])()
		defer s.killOne(followers[2])()
		call := s.ask(services[1], testservice.Task{})
		s.pass(200 * time.Millisecond)
		late.hardware.Hung = nil
		s.expect(s.outcomeOf(call).waited < 7*time.Second, "a call waited %v for a replay", s.outcomeOf(call).waited)
	})
}

func TestAFollowerWhoseSenderDiesAsksAnotherAtOnce(t *testing.T) {
	scenario(t, deltaShape(1, 5), func(s *simulation) {
		g := s.groups[0]
		defer s.keepFull(g, s.deployOn(0)[0])()
		m := s.follower(g)
		m.kill()
		s.pass(10 * time.Second)
		sent := s.countDeltas()
		m.start()
		for deadline := s.Now() + 5*time.Second; s.reached["event: delta begun"] == 0; s.pass(100 * time.Microsecond) {
			s.expect(s.Now() < deadline, "it has begun no delta")
		}
		sender, lostAt := slices.MaxFunc(except(g.members, m), func(a, b *member) int { return sent[a.id] - sent[b.id] }), s.Now()
		defer s.killOne(sender)()
		s.Hangup(m.id, sender.id) // which a kill does only mostly
		s.await(waitLimit, m.trails)
		s.expect(s.Now()-lostAt < 3*time.Second, "it was level after %v", s.Now()-lostAt)
	})
}

// On a starved machine it takes seconds to stop the machine and end a checkpoint. By the next offer no history may reach back far enough.
func TestAnOfferIsKeptForAFollowerThatIsSlowToBegin(t *testing.T) {
	scenario(t, deltaShape(1, 5), func(s *simulation) {
		g := s.groups[0]
		defer s.keepFull(g, s.deployOn(0)[0])()
		m := s.follower(g)
		m.kill()
		s.pass(10 * time.Second)
		m.start()
		for deadline := s.Now() + 5*time.Second; s.reached["event: delta begun"] == 0; s.pass(100 * time.Microsecond) {
			s.expect(s.Now() < deadline, "it has begun no delta")
		}
		m.hardware.Hung = []string{"checkpoint"}
		s.pass(6 * time.Second)
		m.hardware.Hung = nil
		s.await(3*time.Second, m.trails)
		s.expect(s.reached["event: delta given up"] == 0, "it has lost the offer")
	})
}

func TestAFollowerThatWasAwayForMinutesIsSentOnlyWhatHasChangedOfALargeState(t *testing.T) {
	scenario(t, stuckShape(1, 5), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		s.fill(service, 2*deltaStateBytes)
		s.leaveBehindTheLog(g, service, 3*time.Minute, s.killOne)
		sent := s.countDeltas()
		s.expectEvent("log rebased")
		s.await(waitLimit, s.unreadyReplicas)
		s.expectNoneSentItsState(sent, g, deltaStateBytes/4)
	})
}
