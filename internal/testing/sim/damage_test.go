package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

func (s *simulation) setPaused(id uint64, paused bool) {
	done := false
	steer := &apiv1.SteerRequest{Ids: []uint64{id}, Paused: &paused}
	s.command(&request.Command{Kind: &request.Command_Steer{Steer: steer}}, nil, func(error) { done = true })
	s.await(waitLimit, func() string { return unless(done, "a move has not been steered") })
}

// holds each start a move to group 1, and keep it in one phase before its commit until release is called.
var holds = map[string]func(s *simulation, mover *service) (id uint64, release func()){
	"copying": func(s *simulation, mover *service) (uint64, func()) {
		id := s.startMove(mover, 1)
		s.await(waitLimit, func() string {
			lacks := func(m *member) bool { return !m.disk.HasCopy(id) }
			return unless(!slices.ContainsFunc(s.groups[1].members, lacks), "a replica has nothing of the copy")
		})
		s.setPaused(id, true)
		s.expect(!slices.Contains(s.watch.moves[id].phases, phaseCopied), "the copy is complete")
		return id, func() { s.setPaused(id, false) }
	},
	// A copy can't be verified without the source's writes if it has a page from after the mirror's start. So the last
	// pages are held back until the source has made another checkpoint.
	"following": func(s *simulation, mover *service) (uint64, func()) {
		var mend func()
		s.watch.promptly = phaseMirroring
		s.when(phaseMirroring, func(*sighting) { mend = s.cutLinks(0, 1) })
		id := s.startMove(mover, 1)
		s.await(waitLimit, func() string { return unless(mend != nil, "the link is not cut") })
		s.pass(1200 * time.Millisecond)
		mend()
		mend, s.watch.promptly = nil, phaseCopied
		s.when(phaseCopied, func(*sighting) { mend = s.cutLinks(0, 1) })
		s.await(waitLimit, func() string { return unless(mend != nil, "the link is not cut again") })
		return id, func() {
			s.expect(!slices.Contains(s.watch.moves[id].phases, phaseChecked), "the copy was verified without the source's writes")
			mend()
		}
	},
	// The move is resumed while the replicas are starting again, so the seal races with the news that they lack the copy.
	"checked and paused": func(s *simulation, mover *service) (uint64, func()) {
		id := s.pauseOnceChecked(mover)
		return id, func() { s.setPaused(id, false) }
	},
	// There is no such race here, so the move must be aborted, and its service never frozen.
	"checked and left paused": func(s *simulation, mover *service) (uint64, func()) {
		id := s.pauseOnceChecked(mover)
		return id, func() {
			s.expectAborted(id)
			s.expect(!slices.Contains(s.watch.moves[id].phases, phaseFrozen), "the service was frozen")
		}
	},
	"frozen": func(s *simulation, mover *service) (uint64, func()) { return s.freeze(mover, 1) },
}

func (s *simulation) pauseOnceChecked(mover *service) (id uint64) {
	var mend func()
	s.watch.promptly = phaseFollowing
	s.when(phaseFollowing, func(*sighting) { mend = s.cutLinks(1, 0) })
	id = s.startMove(mover, 1)
	s.await(waitLimit, func() string { return unless(mend != nil, "the link is not cut") })
	s.setPaused(id, true)
	s.pass(100 * time.Millisecond)
	mend()
	s.awaitPhase(id, phaseChecked)
	return id
}

// damageLiveCopy needs a store that isn't compacting. One that has read its tables already would replace the damaged ones with sound ones.
func (m *member) damageLiveCopy(id uint64) {
	m.s.expect(m.s.setup.lockstep, "the scenario must run in lockstep")
	m.disk.DamageCopy(id, simdisk.Middle)
}

// harms each damage a replica's copy where it isn't found at once.
var harms = map[string]func(m *member, id uint64){
	"while running": (*member).damageLiveCopy,
	"while down": func(m *member, id uint64) {
		m.kill()
		m.disk.DamageCopy(id, simdisk.Middle)
		m.s.After(0, m.start)
	},
}

func TestACopyThatIsDamagedOnAllReplicasCostsNothingElse(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	for phase, hold := range holds {
		for when, harm := range harms {
			for how, bytes := range map[string]int{"tiny": 30 << 10, "in one round": 300 << 10, "in rounds": 600 << 10} {
				if how == "tiny" && (phase == "copying" || phase == "following") {
					continue // its copy is complete before it can be held
				}
				shape := calm(2, 7)
				shape.limits = func(l *limits.Set) {
					l.Move.SmallBytes.Set(1)
					l.Move.RoundsAboveBytes.Set(400 << 10)
					l.Transfer.RememberVerifiedBytes.Set(1)
				}
				shape.tuning = func() replica.Tuning {
					t := smallTuning()
					t.PageBytes, t.CopyBytesPerSecond, t.CheckpointAge = 1<<10, 1<<20, time.Second
					return t
				}
				t.Run(phase+", "+when+", "+how, func(t *testing.T) {
					scenario(t, shape.inLockstep(), func(s *simulation) { s.outliveDamagedCopies(bytes, hold, harm, strings.HasPrefix(phase, "checked")) })
				})
			}
		}
	}
}

// A service that comes through the log is in the group's own tables, so a checkpoint has all of it.
func TestAServiceThatComesThroughTheLogHasNoCopyToLose(t *testing.T) {
	t.Parallel()
	for _, phase := range []string{"checked and paused", "frozen"} {
		t.Run(phase, func(t *testing.T) {
			shape := calm(2, 3)
			shape.tuning = func() replica.Tuning {
				t := smallTuning()
				t.CheckpointAge = time.Second
				return t
			}
			scenario(t, shape, func(s *simulation) {
				mover := s.deployOn(0)[0]
				s.fill(mover, 30<<10)
				s.awaitCalls()
				id, release := holds[phase](s, mover)
				s.pass(1200 * time.Millisecond)
				for _, m := range s.groups[1].members {
					s.expect(!m.disk.HasCopy(id), "%v has a copy", m.id)
					m.kill()
					s.After(0, m.start)
				}
				s.pass(500 * time.Millisecond)
				release()
				s.expectDone(id)
				s.expectServed(mover, testservice.Task{Keys: 50, Writes: 1, Scan: true}, 5*time.Second)
				s.expect(s.reached["event: catch-up begun"] == 0, "a state was rebuilt")
			})
		})
	}
}

func (s *simulation) outliveDamagedCopies(bytes int, hold func(*simulation, *service) (uint64, func()), harm func(*member, uint64), mayAbort bool) {
	services := s.deployOn(0, 1, 1)
	mover, g := services[0], s.groups[1]
	s.fill(mover, bytes)
	s.fill(services[1], 100<<10)
	s.awaitCalls()
	for _, c := range services {
		defer s.keepCalling(c, 50*time.Millisecond, testservice.Task{Keys: 50, Writes: 2})()
	}

	id, release := hold(s, mover)
	s.pass(1200 * time.Millisecond) // for a checkpoint, with the copy's changes beside those of its neighbours
	for _, m := range g.members {
		m.excused = true
		harm(m, id)
	}
	s.pass(time.Second)
	release()

	owner, erasures := grid.GroupID(1), len(g.members)
	if m := s.endOf(id); m.Phase == apiv1.Phase_PHASE_ABORTED {
		// Once the source may freeze, the move is aborted if a majority is seen to lack the copy at one time.
		s.expect(mayAbort && strings.Contains(m.AbortReason, "too few of its replicas have a copy"), "the move was aborted: %s", m.AbortReason)
		// The abort may remove a copy before its replica has found the damage. None may be left to be found later.
		owner, erasures = 0, grid.Majority(len(g.members))
		s.await(freedWithin, func() string {
			has := func(m *member) bool { return !m.running() || m.disk.HasCopy(id) }
			return unless(!slices.ContainsFunc(g.members, has), "a replica still has its damaged copy")
		})
	}
	s.await(waitLimit, s.unreadyReplicas)
	s.expect(s.outcomeOf(s.ask(mover, testservice.Task{})).route.Owner == owner, "the service isn't on group %v", owner)
	if owner == 0 {
		s.expect(s.longestWait(mover, 0) < 5*time.Second, "a call to the service that stayed waited %v", s.longestWait(mover, 0))
		s.move(mover, 1) // the abort has left nothing in the way
	}
	erased, rebuilt := s.reached["event: damaged copy erased"], s.reached["event: catch-up begun"]
	s.expect(erased >= erasures && rebuilt == 0, "%d copies were erased, and %d states rebuilt", erased, rebuilt)
	for _, c := range services[1:] {
		s.expect(s.longestWait(c, 0) < 5*time.Second, "a call to a neighbour waited %v", s.longestWait(c, 0))
	}
}

// A minority is dead, and the others find damage only in an arriving copy.
func TestADamagedCopyBesideADeadMinorityCostsOnlyThatCopy(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	for _, c := range []struct{ replicas, dead, damaged int }{{7, 0, 3}, {7, 2, 1}, {7, 1, 6}, {3, 1, 1}, {7, 3, 1}, {7, 3, 4}, {7, 2, 2}, {7, 1, 3}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			scenario(t, calm(2, c.replicas).inLockstep(), func(s *simulation) {
				services, g := s.deployOn(0, 1), s.groups[1]
				s.fill(services[0], 300<<10)
				s.awaitCalls()
				id := s.pauseOnceChecked(services[0])
				s.pass(time.Second)
				for _, m := range g.members[:c.dead] {
					m.kill()
				}
				s.expectServed(services[1], testservice.Task{}, 5*time.Second)
				for _, m := range g.members[c.dead : c.dead+c.damaged] {
					m.excused = true
					m.damageLiveCopy(id)
				}
				s.pass(time.Minute)
				call := s.ask(services[1], testservice.Task{})
				s.pass(2 * time.Minute)
				s.expect(call.outcome != nil, "%d erased; the group's own service is down: %s", s.reached["event: damaged copy erased"], g.members[c.replicas-1].replica.Health().WaitingFor)
				s.setPaused(id, false)
			})
		})
	}
}

// findDamage has a replica stop for damage to its store that no copy explains, while its process goes on.
func (s *simulation) findDamage(m *member) {
	mark, err := m.disk.Mount().Create(simdisk.Dir+"/damage-found", "")
	s.expect(err == nil && mark.Close() == nil, "marking the damage: %v", err)
	m.endLife()
	m.spoiled = true
}

// The other two are a majority only if the one whose state is gone still counts.
func TestAReplicaWithADamagedStateAndASoundLogHealsBesideADeadOne(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		s.fill(keeper, 1<<20)
		s.pass(30 * time.Second) // until the logs are cut
		others := except(g.members, g.leader())
		others[0].kill()
		s.findDamage(others[1])
		others[1].start()
		s.expectEvent("damaged state set aside")
		s.expectServed(keeper, testservice.Task{Writes: 1}, 10*time.Second)
		others[0].start()
	})
}

// Only the holder and one other have the last call, and that one's disk is rolled back while its process has it closed.
func TestAProcessDoesNotTrustADiskThatWasRolledBackWhileItWasClosed(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		holder := g.leader()
		laggard, rewound := except(g.members, holder)[0], except(g.members, holder)[1]
		rejoin := s.cutOff(laggard)
		old := rewound.disk.Image()
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		resume := s.pause(holder)
		rewound.endLife()
		rewound.disk.Rewind(old)
		rewound.spoiled = true
		rewound.start()
		rejoin()
		elections := s.reached["event: elected"]
		s.pass(10 * time.Second)
		s.expect(s.reached["event: elected"] == elections, "a leader was elected without the last call")
		resume()
	})
}

// The peer that has served the first page may be the only one with a state, and may not live to serve the last.
func TestADamagedStateIsKeptUntilItsReplacementIsWhole(t *testing.T) {
	const stateBytes, token = 2 << 20, "/the-first"
	scenario(t, catchUpShape(1, 3, 48<<10), func(s *simulation) {
		big := s.deployOn(0)[0]
		s.fill(big, stateBytes)
		s.awaitCalls()
		defer s.keepCalling(big, 50*time.Millisecond, testservice.Task{Keys: 1000, Writes: 2, ValueBytes: 100})()
		s.pass(3 * time.Second) // for the logs to be cut
		m := s.follower(s.groups[0])
		kept := func() bool {
			_, err := m.disk.Mount().Stat(simdisk.Dir + "/state.damaged" + token)
			return err == nil
		}
		create := func(name string) {
			file, err := m.disk.Mount().Create(simdisk.Dir+name, "")
			s.expect(err == nil && file.Close() == nil, "creating %s: %v", name, err)
		}
		s.spoil(m, func() { create("/state" + token); create("/damage-found") })()
		s.senderAfter(m, stateBytes/3)
		s.expect(kept(), "the damaged state is gone, and its replacement is unfinished")
		s.spoil(m, func() { create("/damage-found") })()
		s.senderAfter(m, stateBytes/3)
		s.expect(kept(), "an unfinished replacement has taken the place of the damaged state")
		s.await(waitLimit, s.unreadyReplicas)
		s.expect(!kept(), "the damaged state outlasts the repair")
	})
}
