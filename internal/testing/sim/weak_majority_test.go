package sim

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// A weakMajority is what has become of some calls while their group needed a slow follower.
type weakMajority struct {
	calls, refused int
	waits          []time.Duration // of the others, in the order in which they were made
}

func (w *weakMajority) longestFrom(call int) (longest time.Duration) {
	for _, wait := range w.waits[min(call, len(w.waits)):] {
		longest = max(longest, wait)
	}
	return longest
}

const weakCallGap = 5 * time.Millisecond

// asIfBusy has few calls count as a pile, since a busy group has a hundred times those of these scenarios.
func asIfBusy(shape setup) setup {
	others := shape.limits
	shape.limits = func(l *limits.Set) {
		if l.Router.PiledCalls.Set(l.Router.PiledCalls.Get() / 100); others != nil {
			others(l)
		}
	}
	return shape
}

// needSlowFollower has clients call group 1, directly and by way of group 0, while it lacks two of its five replicas and a third is hindered.
// Calls that lead elsewhere must not notice. A call that is refused is sent again only afterwards.
func (s *simulation) needSlowFollower(length, work time.Duration, hinder func(*member)) (w weakMajority) {
	s.setPaces(1, 1, 1)
	services, g := s.deployOn(0, 2, 1, 1, 1, 1), s.groups[1]
	door, elsewhere, inside := services[0], services[1], services[2:]
	var calls, others []*call
	end := s.Now() + 3*time.Second + length
	offer := func(to *service, task testservice.Task) *call {
		from := s.newSession(to)
		from.patience, from.attempt = time.Minute, func(c *call) {
			if c.attempts == 0 || s.Now() >= end {
				s.attemptThrough(from.gateway, c)
			} else {
				s.After(end-s.Now()+s.Between(2*time.Second, 12*time.Second), func() { s.attempt(c) })
			}
		}
		return s.perform(from, task)
	}
	load := func(until time.Duration) {
		for calls, others = nil, nil; s.Now() < until; s.pass(weakCallGap) {
			if callee := pick(s.Rand, inside...); len(calls)%2 == 0 {
				calls = append(calls, offer(callee, testservice.Task{Work: work}))
			} else {
				calls = append(calls, offer(door, testservice.Task{Path: []string{callee.address}, Fan: 1, CalleeWork: work, Ending: testservice.AfterCalls}))
			}
			if len(calls)%10 == 0 {
				others = append(others, offer(door, relayAndWait(elsewhere, 1)))
			}
		}
	}
	load(end - length)
	followers := except(g.members, g.leader())
	healthy := followers[0].hardware
	hinder(followers[0])
	followers[1].kill()
	followers[2].kill()
	load(end)
	followers[0].hardware = healthy
	followers[1].start()
	followers[2].start()
	for _, c := range others {
		o := s.outcomeOf(c)
		s.expect(o.status == grid.Replied && c.attempts == 1 && o.waited < 100*time.Millisecond, "a call that leads elsewhere took %d attempts, and %v", c.attempts, o.waited)
	}
	for _, c := range calls {
		if w.calls++; s.outcomeOf(c) != nil && c.attempts > 1 {
			w.refused++
		} else {
			w.waits = append(w.waits, c.outcome.waited)
		}
	}
	s.say("%d of %d calls were refused, and the others waited for up to %v", w.refused, w.calls, w.longestFrom(0))
	return w
}

// Its machines are 70% busy, so the follower can do 36% of the work.
func TestAGroupThatNeedsASlowFollowerRefusesWhatItCannotDo(t *testing.T) {
	scenario(t, asIfBusy(calm(3, 5)), func(s *simulation) {
		w := s.needSlowFollower(12*time.Second, weakCallGap*7/10, func(m *member) { m.hardware.Pace = 4 })
		first, later := w.longestFrom(0), w.longestFrom(len(w.waits)/2)
		s.expect(first < 4*time.Second && later < 2500*time.Millisecond, "a call waited for %v, and one of the later half for %v", first, later)
		s.expect(w.refused < w.calls*7/10, "%d of %d calls were refused", w.refused, w.calls)
	})
}

// The calls of the first second have to wait for that follower.
func TestNoBacklogGathersWhileAGroupWaitsForAFollower(t *testing.T) {
	shape := calm(3, 5)
	shape.limits = func(l *limits.Set) { l.Replica.SlightBytes.Set(l.Replica.SlightBytes.Get() / 100) } // a busy group has a hundred times these calls
	scenario(t, asIfBusy(shape), func(s *simulation) {
		w := s.needSlowFollower(6*time.Second, 0, func(m *member) { m.hardware.Hung = []string{"machine"} })
		s.expect(time.Duration(len(w.waits))*weakCallGap < 1200*time.Millisecond, "%d calls were let in", len(w.waits))
	})
}

func TestAFollowerThatIsNeededAndSlowOverEachEntryIsGivenFewer(t *testing.T) {
	shape := calm(3, 5)
	shape.limits = func(l *limits.Set) { l.Replica.FeedEntries.Set(1) } // so that each takes a step's time
	scenario(t, asIfBusy(shape), func(s *simulation) {
		w := s.needSlowFollower(8*time.Second, weakCallGap/2, func(m *member) { m.hardware.Floor[world.Compute] = 8 * time.Millisecond })
		s.expect(w.refused == 0 && w.longestFrom(len(w.waits)/2) < 400*time.Millisecond,
			"%d calls were refused, and later ones waited for %v", w.refused, w.longestFrom(len(w.waits)/2))
	})
}

func TestAFollowerThatSetsItsGroupsPaceCarriesNothing(t *testing.T) {
	withCarriers(t, func(g *carriedGrid) {
		group := g.groups[0]
		slow := group.members[g.carrier.Index]
		slow.hardware.Floor[world.Compute] = 100 * time.Millisecond
		away := except(group.members, group.leader(), slow)[:2]
		for _, m := range away {
			m.kill()
		}
		g.pass(3 * time.Second)
		tap, parcels := g.Tap, 0
		g.Tap = func(from, to grid.NodeID, frame []byte) {
			if tap(from, to, frame); to == slow.id && grid.FrameKind(frame[0]) == grid.FrameParcels {
				parcels++
			}
		}
		g.pass(3 * time.Second)
		g.expect(parcels == 0, "it has been sent %d frames of parcels", parcels)
		slow.hardware.Floor[world.Compute] = 0
		g.restart(away)
	})
}

func TestAGroupThatLacksAReplicaAndIsOnlySlowToAnswerRefusesNothing(t *testing.T) {
	scenario(t, asIfBusy(calm(1, 3)), func(s *simulation) {
		services, g := s.deployOn(0, 0, 0, 0), s.groups[0]
		defer s.killOne(s.follower(g))()
		for _, m := range g.members {
			m.hardware.Floor[world.Sync] = 400 * time.Millisecond
		}
		for end := s.Now() + 6*time.Second; s.Now() < end; s.pass(20 * time.Millisecond) {
			from := s.newSession(pick(s.Rand, services...))
			from.patience = time.Minute
			s.perform(from, testservice.Task{})
		}
		s.awaitCalls()
		s.expectEvent("strained")
		s.expect(s.reached["gateway said overloaded"] == 0, "%d calls were refused", s.reached["gateway said overloaded"])
		for _, m := range g.members {
			m.hardware.Floor[world.Sync] = 0
		}
	})
}

// D55.
func TestAQuietServiceIsServedBesideOneThatFillsAStrainedGroupsLog(t *testing.T) {
	scenario(t, asIfBusy(calm(1, 3)), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		followers := except(g.members, g.leader())
		from := s.newSession(services[1])
		from.patience = time.Minute
		s.outcomeOf(s.perform(from, testservice.Task{})) // so that its route is known
		defer s.killOne(followers[0])()
		followers[1].hardware.Hung = []string{"machine"}
		s.After(3*time.Second, func() { followers[1].hardware.Hung = nil })
		for end := s.Now() + 2*time.Second; s.Now() < end; s.pass(20 * time.Millisecond) {
			s.ask(services[0], largeCall(16<<10))
		}
		s.expect(s.reached["gateway said overloaded"] > 0, "no call has been refused")
		quiet := s.perform(from, testservice.Task{})
		s.expect(s.outcomeOf(quiet).status == grid.Replied && quiet.attempts == 1, "it took %d attempts", quiet.attempts)
	})
}

// It is under 2 s behind, so it has asked for no delta, and it runs entries at a quarter of the pace at which they were made.
func TestAFollowerThatIsBehindWhenItIsNeededCostsUnderTwoSeconds(t *testing.T) {
	if knownbug.Open(t, "S2751", `a call waited .* for that follower`) {
		return
	}
	scenario(t, deltaShape(1, 5), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		stop := s.keepFull(g, services[0])
		followers := except(g.members, g.leader())
		followers[0].hardware.Floor[world.Compute] = 4 * entryTime
		s.pass(2 * time.Second)
		stop()
		defer s.killOne(followers[1])()
		defer s.killOne(followers[2])()
		waited := s.outcomeOf(s.ask(services[1], testservice.Task{})).waited
		followers[0].hardware.Floor[world.Compute] = 0
		s.expect(waited < 2*time.Second, "a call waited %v for that follower", waited)
	})
}

// S2910. A leader that hears a restarted follower leads on for 3 s, though it can't commit. That is an outage, whose calls are held.
func TestALeaderThatLacksAMajorityHasNoCallRefused(t *testing.T) {
	scenario(t, asIfBusy(calm(1, 3)), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		load := func(length time.Duration) {
			for end := s.Now() + length; s.Now() < end; s.pass(weakCallGap) {
				from := s.newSession(service)
				from.patience = time.Minute
				s.perform(from, largeCall(2<<10))
			}
		}
		load(time.Second)
		followers := except(g.members, g.leader())
		mend := s.cutOff(followers[0])
		followers[1].kill()
		followers[1].start()
		load(2500 * time.Millisecond)
		mend()
		load(2 * time.Second)
		s.awaitCalls()
		s.expect(s.reached["gateway said overloaded"] == 0, "%d calls were refused", s.reached["gateway said overloaded"])
	})
}

// S2910. The follower may be replaying its log after a restart.
func TestAFewCallsThatWaitForANeededFollowerAreNotRefused(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.callAFewTimesInAStrain(s.deployOn(0)[0], s.awaitCalls)
	})
}

// callAFewTimesInAStrain expects no refusal by the time that finish has returned.
func (s *simulation) callAFewTimesInAStrain(service *service, finish func()) {
	g := s.groups[0]
	followers := except(g.members, g.leader())
	defer s.killOne(followers[0])()
	followers[1].hardware.Hung = []string{"machine"}
	s.After(2*time.Second, func() { followers[1].hardware.Hung = nil })
	for range 24 {
		s.ask(service, largeCall(16<<10))
	}
	for end := s.Now() + 2*time.Second; s.Now() < end; s.pass(100 * time.Millisecond) {
		s.ask(service, testservice.Task{})
	}
	finish()
	s.expectEvent("strained")
	s.expect(s.reached["gateway said overloaded"] == 0, "%d calls were refused", s.reached["gateway said overloaded"])
}

// pileUp sends calls of new sessions at a busy gateway's rate, each once.
func (s *simulation) pileUp(to []*service, length time.Duration, task testservice.Task) (calls []*call) {
	end := s.Now() + length
	for ; s.Now() < end; s.pass(weakCallGap) {
		for range 5 {
			from := s.newSession(pick(s.Rand, to...))
			from.gateway, from.patience = s.gateways[0], time.Minute
			from.attempt = func(c *call) {
				if c.attempts == 0 || s.Now() >= end {
					s.attemptThrough(from.gateway, c)
				} else {
					s.After(end-s.Now()+s.Between(2*time.Second, 12*time.Second), func() { s.attempt(c) })
				}
			}
			calls = append(calls, s.perform(from, task))
		}
	}
	return calls
}

// The limits are the defaults. The follower can do half of 1,000 calls a second, so 2,048 of them are a wait of 4 s.
func TestOnceCallsHavePiledUpForASlowFollowerTheLaterOnesWaitLittle(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.setPaces(1)
		services, g := s.deployOn(0, 0, 0, 0), s.groups[0]
		followers := except(g.members, g.leader())
		task := testservice.Task{Work: 500 * time.Microsecond}
		s.pileUp(services, 3*time.Second, task)
		revive := s.killOne(followers[0])
		followers[1].hardware.Pace = 4
		calls := s.pileUp(services, 16*time.Second, task)
		followers[1].hardware.Pace = 1
		revive()
		var w weakMajority
		for _, c := range calls[len(calls)*3/4:] {
			if w.calls++; s.outcomeOf(c) != nil && c.attempts > 1 {
				w.refused++
			} else {
				w.waits = append(w.waits, c.outcome.waited)
			}
		}
		first := slices.IndexFunc(calls, func(c *call) bool { return c.attempts > 1 })
		s.expect(first > 2048, "call %d was refused, with no pile ahead of it", first)
		s.say("%d of %d calls were refused, and the others waited for up to %v", w.refused, w.calls, w.longestFrom(0))
		s.expect(w.refused < w.calls*2/3 && w.longestFrom(0) < 1200*time.Millisecond, "%d of the last %d were refused, and one waited for %v", w.refused, w.calls, w.longestFrom(0))
	})
}

func TestLongPollsAreNoPileForASlowFollower(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		services := s.deployOn(0, 0, 0, 0, 0)
		for _, gateway := range s.gateways {
			for range limits.Default().Router.PiledCalls.Get() {
				from := s.newSession(pick(s.Rand, services[1:]...))
				from.gateway, from.patience = gateway, 20*time.Second
				s.perform(from, testservice.Task{Ending: testservice.Never})
				s.pass(time.Millisecond)
			}
		}
		s.pass(2 * time.Second)
		s.callAFewTimesInAStrain(services[0], func() { s.pass(time.Second) })
	})
}
