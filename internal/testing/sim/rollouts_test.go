package sim

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
	"meridian/internal/upgrade"
)

func TestRolloutSeeds(t *testing.T) {
	t.Parallel()
	cores := runtime.GOMAXPROCS(0)
	for _, r := range (Sweep{First: 1, Seeds: slow.Size(1, min(3*cores, 100)), Rollouts: true, Workers: cores, MaxFailures: 3}).Run(t.Context()).Failures {
		t.Errorf("meridian sim --rollouts --seed %d --log\n%v", r.Seed, r.Err)
	}
}

func TestARolloutSeedReplaysExactly(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	if first, second := RunRollouts(t.Context(), 1001, nil), RunRollouts(t.Context(), 1001, nil); first.Trace != second.Trace {
		t.Error("it ran in two ways")
	}
}

// prepared waits until no move is under way, having aborted them.
func (s *simulation) prepared(otherFormats bool) (order *upgrade.Order) {
	s.prepareRollout(s.nextBuild(otherFormats), 0, func(o *upgrade.Order) { order = o })
	s.await(waitLimit, func() string { return unless(order != nil, "the rollout is not prepared") })
	return order
}

func (s *simulation) beginRollout() { s.orderRollout(s.prepared(true), func() {}) }

func (s *simulation) rollOut() {
	s.beginRollout()
	s.await(waitLimit, s.unfinishedRollout)
}

// underLoad runs a plot while calls go from group 0 to group 1 and back, none of which may wait longer than a limit.
func (s *simulation) underLoad(limit time.Duration, plot func()) {
	if len(s.services) == 0 {
		s.deployOn(0, 1)
	}
	services := s.services[:2]
	var stops []func()
	for i, c := range services {
		task := testservice.Task{Ending: testservice.AfterCalls, Path: []string{services[1-i].address}, Fan: 1, Keys: 50, Writes: 2, ValueBytes: 100}
		stops = append(stops, s.keepCalling(c, 40*time.Millisecond, task))
	}
	s.pass(300 * time.Millisecond)
	before := len(s.clients.outcomes)
	plot()
	for _, stop := range stops {
		stop()
	}
	s.awaitCalls()
	longest := max(s.longestWait(services[0], before), s.longestWait(services[1], before))
	s.say("the longest wait was %v", longest)
	s.expect(longest > 0 && longest < limit, "a call waited %v", longest)
}

func (s *simulation) expectCount(event string, want int) {
	got := s.reached["event: "+event]
	s.expect(got == want, "%q has happened %d times, not %d", event, got, want)
}

func lose(members ...*member) {
	for _, m := range members {
		m.kill()
		m.regain = func() {}
	}
}

func revive(members ...*member) {
	for _, m := range members {
		m.bringBack()
		m.start()
	}
}

// atFirst calls f just after the first of a group's replicas has taken a step.
func (s *simulation) atFirst(g *group, step string, f func(*member)) {
	s.atRolloutStep = func(m *member, taken string) {
		if m.group == g && taken == step {
			s.atRolloutStep = nil
			s.After(0, func() { f(m) })
		}
	}
}

var rolloutSteps = []string{"READY", "halt proposed", "LOGGED", "STOPPED", "program marked", "converted", "SERVING"}

func TestRolloutsFollowEachOtherAndFetchNoState(t *testing.T) {
	for _, replicas := range []int{1, 3, 7} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			scenario(t, calm(2, replicas), func(s *simulation) {
				s.underLoad(time.Second, func() {
					s.rollOut()
					s.rollOut()
				})
				s.expectCount("rollout: converted", 2*len(s.members()))
				s.expectCount("log remembered", 2*len(s.members()))
				s.expectCount("catch-up begun", 0)
			})
		})
	}
}

func TestRolloutFramesAreSentOnlyDuringOne(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		frames := 0
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			if s.overhear(from, to, frame); grid.FrameKind(frame[0]) == grid.FrameUpgrade {
				frames++
			}
		}
		order := s.prepared(true)
		s.pass(3 * time.Second)
		s.expect(frames == 0, "%d frames came before the order", frames)
		s.orderRollout(order, func() {})
		s.await(waitLimit, s.unfinishedRollout)
		s.pass(3 * time.Second)
		during := frames
		s.pass(3 * time.Second)
		s.expect(during > 0 && frames == during, "%d frames came during the rollout, and %d after it", during, frames-during)
		s.expect(s.gateways[0].agent.Latest().Phase == upgrade.Phase_DONE, "the gateway can't tell that the rollout is done")
	})
}

func TestRolloutOfAnIdleGridEndsThoughAReplicaStartsLate(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		var late *member
		s.atFirst(s.registry, "converted", func(m *member) { late = m; lose(m) })
		s.beginRollout()
		s.pass(2 * time.Second)
		late.hardware.Drag[world.Compute] = time.Second // so it misses the leader's one word on what is verified
		revive(late)
		s.pass(time.Second)
		late.hardware.Drag[world.Compute] = 0
		s.await(2*time.Second, s.unfinishedRollout)
		for _, m := range s.members() { // or the next rollout could not be rehearsed on it
			s.expect(m.held.checkpoint > m.agent.View().Since, "%v still has the old build's checkpoint", m.id)
		}
	})
}

func TestRolloutBetweenEqualFormatsHaltsNoGroup(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		lose(s.groups[0].members[1])
		s.underLoad(time.Second, func() {
			s.orderRollout(s.prepared(false), func() {})
			s.await(waitLimit, func() string {
				down := slices.DeleteFunc(slices.Clone(s.groups[1].members), (*member).running)
				s.expect(len(down) < 2, "%d replicas of a group restart at once", len(down))
				return s.unfinishedRollout()
			})
		})
		s.expectCount("rollout: halt proposed", 0)
	})
}

func TestRolloutWithFourOfSevenNeedsNoOperator(t *testing.T) {
	scenario(t, calm(2, 7), func(s *simulation) {
		for _, g := range s.allGroups() {
			lose(g.members[:3]...)
		}
		s.underLoad(3*time.Second, s.rollOut)
		s.rollOut() // so that the dead have missed two
		revive(s.members()...)
		s.await(waitLimit, s.unfinishedRollout)
		s.expectCount("rollout: halt missed", 2*9)
	})
}

func TestRolloutOutlastsAKillAtEachStep(t *testing.T) {
	for _, step := range rolloutSteps {
		t.Run(step, func(t *testing.T) {
			scenario(t, calm(2, 7), func(s *simulation) {
				s.atFirst(s.groups[0], step, func(m *member) { lose(append(except(m.group.members, m)[:2], m)...) })
				s.underLoad(3*time.Second, s.rollOut)
				s.expect(s.atRolloutStep == nil, "no replica took the step")
			})
		})
	}
}

func TestRolloutOutlastsAPowerCutAtEachStep(t *testing.T) {
	for _, step := range rolloutSteps {
		t.Run(step, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				s.atFirst(s.groups[0], step, func(*member) {
					for _, g := range s.gateways {
						g.life.End()
						s.startGateway(g)
						s.resendThrough(g)
					}
					s.cutPower(s.members())
					s.After(100*time.Millisecond, func() { revive(s.members()...) })
				})
				s.underLoad(3*time.Second, s.rollOut)
				s.expect(s.atRolloutStep == nil, "no replica took the step")
			})
		})
	}
}

// Of four that are alive, one learns that all have the checkpoint, and leaves. The others have not heard that it has it, and
// are too few for either build.
func TestRolloutOutlastsALostLastWord(t *testing.T) {
	scenario(t, calm(2, 7), func(s *simulation) {
		g := s.groups[0]
		first := g.leader()
		lose(except(g.members, first)[:3]...)
		var mend func()
		s.atRolloutStep = func(m *member, step string) {
			switch {
			case m == first && step == "STOPPED":
				mend = s.sever(func(from, _ grid.NodeID) bool { return from == first.id })
			case m == first && step == "converted":
				if slices.ContainsFunc(except(g.members, first), func(m *member) bool { return m.installed.build == s.ordered }) {
					s.fail("a replica has left without having heard of a majority")
				}
				mend()
			}
		}
		s.underLoad(3*time.Second, s.rollOut)
	})
}

// The replica has the halt entry in its log, and restarts when no peer is left to say that it is committed, or to verify it.
func TestRolloutLetsALateReplicaFinishAlone(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		g := s.groups[0]
		late := except(g.members, g.leader())[0]
		s.atFirst(g, "halt proposed", func(leader *member) {
			mend := s.sever(func(from, to grid.NodeID) bool { return from.Group == g.id && to == leader.id })
			s.often(time.Millisecond, func() bool {
				if late.replica.Holdings().Log.Flushed() < leader.replica.Holdings().Log.Last() {
					return true
				}
				lose(late)
				mend()
				return false
			})
		})
		s.underLoad(3*time.Second, s.rollOut)
		revive(late)
		s.await(waitLimit, s.unfinishedRollout)
		s.expectCount("catch-up begun", 0)
	})
}

// Only one replica knew that a majority had the checkpoint. It comes back empty, on the new program, from a power cut after
// which neither build can elect without all three.
func TestRolloutOutlastsTheOnlyReplicaThatHadLeft(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		g := s.groups[0]
		first := g.leader()
		mends := []func(){s.cutOff(except(g.members, first)[0])}
		s.atRolloutStep = func(m *member, step string) {
			if m == first && step == "STOPPED" {
				mends = append(mends, s.sever(func(from, _ grid.NodeID) bool { return from == first.id }))
			}
		}
		s.beginRollout()
		s.await(waitLimit, func() string { return unless(first.installed.build == s.ordered, "no replica has left") })
		restart := s.cutPower(g.members)
		s.wipe(first)
		first.installed.build, s.atRolloutStep = s.ordered, nil
		for _, mend := range mends {
			mend()
		}
		restart()
		s.await(waitLimit, s.unfinishedRollout)
	})
}

func TestRolloutNeedsOnlyTheDisksReserve(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		s.fill(s.deployOn(0)[0], 500_000)
		s.awaitCalls()
		for _, m := range s.members() {
			m.fill(0, 32)
		}
		s.pass(2 * time.Second)
		s.rollOut()
		for _, m := range s.members() {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

func TestRolloutReachesAGroupThatWasDown(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 1, 0, 2)[2:]
		s.outcomeOf(s.ask(services[1], testservice.Task{Timer: time.Second, Keys: 10, Writes: 5}))
		lose(s.groups[2].members...)
		s.outcomeOf(s.ask(services[0], relay(services[1], 5))) // these wait in a stream, through both conversions
		s.underLoad(3*time.Second, s.rollOut)
		s.rollOut()
		revive(s.groups[2].members...)
		s.await(waitLimit, s.unfinishedRollout)
		s.expect(s.outcomeOf(s.ask(services[1], testservice.Task{})).status == grid.Replied, "its service doesn't reply")
	})
}

func TestRolloutAbortsMovesUnderWayAndKeepsThoseQueued(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		frozen, thaw := s.freeze(services[0], 1)
		order := s.prepared(true)
		thaw()
		s.expectAborted(frozen)
		queue := func(to grid.GroupID) uint64 {
			id := s.startMove(services[1], to)
			s.pass(2 * time.Second)
			m := s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}})[0]
			s.expect(m.Phase == apiv1.Phase_PHASE_QUEUED, "a move has started during a rollout: %v", m)
			return id
		}
		id := queue(1)
		s.withdrawRollout(order, func() {})
		s.expectDone(id)
		order = s.prepared(true)
		id = queue(0)
		s.orderRollout(order, func() {})
		s.expectDone(id)
	})
}

func TestRolloutKeepsTheOldCheckpointUntilTheNewIsVerified(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		wrong := s.groups[0].members[1]
		wrong.convertsWrongly = true
		s.underLoad(3*time.Second, func() {
			s.beginRollout()
			s.await(waitLimit, func() string {
				halt := wrong.agent.View().Since
				s.expect(halt == 0 || wrong.held.newest <= halt, "a wrong conversion has been written")
				return unless(s.reached["event: diverged"] > 0, "the wrong conversion has not been found")
			})
		})
	})
}

func TestRolloutIsCaughtUpWithByABadDisk(t *testing.T) {
	for name, spoil := range map[string]func(*member){
		"an old disk":                       func(m *member) { m.s.rewind(m) },
		"an old disk under the new program": func(m *member) { m.s.rewind(m); m.installed.build = m.s.ordered },
		"an empty disk":                     func(m *member) { m.s.wipe(m); m.installed.build = m.s.ordered },
		"an empty disk and the old program": func(m *member) { m.s.wipe(m); m.installed.build = build{} },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				m := s.groups[0].members[0]
				s.underLoad(time.Second, func() {
					s.takeBackups([]*member{m})
					s.rollOut()
				})
				s.pass(3 * time.Second) // for the gossip to end
				spoil(m)
				m.start()
				s.expectEvent("catch-up done")
			})
		})
	}
}

func TestRolloutStepsOutOfTurnAreRefused(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		expectRefusal := func(what string, asOf uint64, step *request.RolloutStep, code request.Response_Code) {
			s.command(&request.Command{AsOf: asOf, Kind: &request.Command_Rollout{Rollout: step}}, nil, func(err error) {
				if !refused(err, code) {
					s.fail("%s got %v", what, err)
				}
			})
			s.await(waitLimit, s.operator.pending)
		}
		prepare := func(o *upgrade.Order) *request.RolloutStep {
			return &request.RolloutStep{Kind: &request.RolloutStep_Prepare{Prepare: o}}
		}
		give := func(o *upgrade.Order) *request.RolloutStep {
			return &request.RolloutStep{Kind: &request.RolloutStep_Order{Order: o}}
		}
		next := s.nextBuild(true)
		expectRefusal("an empty step", 0, nil, request.Response_INVALID)
		expectRefusal("a step back", 0, prepare(upgrade.NewOrder(next.program(), next.set(), s.ordered.set())), request.Response_INVALID)

		_, thaw := s.freeze(s.deployOn(0)[0], 1)
		order, early := upgrade.NewOrder(next.program(), s.ordered.set(), next.set()), s.registry.committed.index()
		expectRefusal("an order that isn't prepared", 0, give(order), request.Response_CONFLICT)
		s.rolloutStep(prepare(order), func(state *request.RolloutState) { order = state.Order })
		s.await(waitLimit, s.operator.pending)
		expectRefusal("an order during a move", 0, give(order), request.Response_CONFLICT)
		thaw()
		s.withdrawRollout(order, func() {})
		s.awaitMoves(waitLimit)
		expectRefusal("a withdrawn order", 0, give(order), request.Response_CONFLICT)
		expectRefusal("a late copy of prepare", early, prepare(order), request.Response_CONFLICT)

		s.rollOut()
		expectRefusal("a withdrawal after the order", 0, &request.RolloutStep{Kind: &request.RolloutStep_Withdraw{Withdraw: order.Id + 1}}, request.Response_CONFLICT)
	})
}

func TestRolloutIsRehearsedOnACopyOfAnyCheckpoint(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		s.outcomeOf(s.ask(s.deployOn(0)[0], testservice.Task{}))
		s.pass(smallTuning().CheckpointAge + 2*time.Second)
		m := s.groups[0].members[0]
		rehearse := func(change func(*replica.Config)) error {
			twin := &member{s: s, group: m.group, id: m.id, disk: simdisk.New(), installed: installation{build: s.nextBuild(true)}}
			twin.disk.Rewind(m.disk.Image())
			cfg := twin.config()
			change(&cfg)
			copied, err := store.Open(cfg.FS, simdisk.Dir+"/state", store.Options{})
			s.expect(err == nil, "opening the copy: %v", err)
			defer copied.Close()
			return replica.Rehearse(cfg, copied, m.installed.build.set())
		}
		err := rehearse(func(*replica.Config) {})
		s.expect(err == nil, "a sound build has failed: %v", err)
		s.expectCount("rollout: converted", 1)
		broken := errors.New("broken")
		err = rehearse(func(c *replica.Config) { c.Load = func([]byte) (sandbox.Program, error) { return nil, broken } })
		s.expect(errors.Is(err, broken), "a build that refuses a module in use got %v", err)
		err = rehearse(func(c *replica.Config) {
			c.Convert = func([]int, grid.GroupID, *store.Store, []byte) ([]byte, uint64, error) { return nil, 0, broken }
		})
		s.expect(errors.Is(err, broken), "a build that can't convert got %v", err)
	})
}
