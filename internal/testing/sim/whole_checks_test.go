package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/storage/store"
	"meridian/internal/testing/sim/testservice"
)

// L4001. The table is larger than a page, and each installed state is compared with its sender's.
func TestAnEmptiedHistorySpoilsNoPeersTable(t *testing.T) {
	scenario(t, stuckShape(1, 5), func(s *simulation) {
		g := s.groups[0]
		s.operator.prefixes = []string{fmt.Sprintf("%0100d", 0)}
		services := s.deployOn(make([]grid.GroupID, 400)...)
		s.fill(services[0], deltaStateBytes)
		s.leaveBehindTheLog(g, services[1], 0, func(m *member) func() {
			m.kill()
			s.deployOn(0)
			return func() {
				for _, peer := range except(g.members, m) {
					s.awaitCheckpoint(peer, services[1])
					peer.emptyHistory()
					s.await(waitLimit, peer.behind)
				}
				m.start()
			}
		})
		s.expectEvent("delta didn't add up")
		s.expectEvent("delta installed")
	})
}

// strayRecord is in a space of the group's own, and no machine reads it.
func strayRecord(g *group) (store.SpaceID, []byte) {
	if g.id == grid.Registry {
		return record.MemoKeys, record.NamedKey(record.MemoKeys, "stray")
	}
	return keyspace.Modules, []byte("stray")
}

// spoilOwnSpace leaves a replica as a delta of format 27 could: with a wrong record, under the right hash.
func (m *member) spoilOwnSpace() {
	space, key := strayRecord(m.group)
	m.replica.Holdings().Store.Set(space, key, control.Append(nil, &record.Memo{}))
	m.group.wrongState, m.inheritsWrongly = true, true
}

func (m *member) hasStrayRecord() bool {
	_, has := m.replica.Holdings().Store.Get(strayRecord(m.group))
	return has
}

// L4000, L4001
func TestARolloutRebuildsAReplicaWhoseOwnSpacesWereWrong(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*simulation) *member{
		"a follower":              func(s *simulation) *member { return s.follower(s.groups[0]) },
		"a leader":                func(s *simulation) *member { return s.groups[0].leader() },
		"the registry's follower": func(s *simulation) *member { return s.follower(s.group(grid.Registry)) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				var wrong *member
				s.underLoad(3*time.Second, func() {
					wrong = choose(s)
					wrong.spoilOwnSpace()
					s.beginRollout()
					s.expectEvent("catch-up done")
					s.await(waitLimit, s.unfinishedRollout)
				})
				s.await(waitLimit, s.unreadyReplicas)
				s.expect(!slices.ContainsFunc(wrong.group.members, (*member).hasStrayRecord), "a replica has the wrong record")
			})
		})
	}
}

// Two replicas differ, and the third has no state to judge by. With a copy of either it would only vote for that.
func TestARolloutGivesAwayNoInheritedStateThatIsDisputed(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		g := s.groups[0]
		s.deployOn(0)
		followers := except(g.members, g.leader())
		wrong, late := followers[0], followers[1]
		late.kill()
		wrong.spoilOwnSpace()
		s.beginRollout()
		s.expectEvent("state disputed")
		late.start()
		s.pass(30 * time.Second)
		s.expect(s.reached["event: catch-up done"] == 0, "a disputed state has been copied")
		s.wipe(wrong)
		wrong.installed.build = s.ordered
		wrong.start()
		s.await(waitLimit, s.unfinishedRollout)
		s.await(waitLimit, s.unreadyReplicas)
		s.expect(!slices.ContainsFunc(g.members, (*member).hasStrayRecord), "a replica has the wrong record")
	})
}

// S5361. Only the two that differ have the last calls.
func TestARolloutsDisputeShowsAtOnceAndEndsWhenOneGivesUpItsState(t *testing.T) {
	t.Parallel()
	for name, wrongLeads := range map[string]bool{"a follower": false, "the leader": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				g, c := s.groups[0], s.deployOn(0)[0]
				followers := except(g.members, g.leader())
				wrong, late := followers[0], followers[1]
				if wrongLeads {
					wrong = g.leader()
				}
				write := testservice.Task{Keys: 50, Writes: 2, ValueBytes: 100}
				late.kill()
				s.expectServed(c, write, waitLimit)
				wrong.spoilOwnSpace()
				s.beginRollout()
				content := func(m *member) bool {
					return m.running() && m.replica.Health().Ready && m.replica.Health().WaitingFor == ""
				}
				for end := s.Now() + waitLimit; s.reached["event: state disputed"] == 0; s.pass(10 * time.Millisecond) {
					s.expect(s.Now() < end, "there is no dispute")
					for _, m := range g.members {
						s.expect(m.installed.build != s.ordered || !content(m), "%v doesn't say that its state is in doubt", m)
					}
				}
				late.start()
				s.pass(10 * time.Second)

				wrong.kill() // as the runbook says
				wrong.disk.RemoveState()
				wrong.start()
				s.await(waitLimit, s.unfinishedRollout)
				s.await(waitLimit, func() string {
					return unless(!slices.ContainsFunc(g.members, func(m *member) bool { return !content(m) }), "a replica still waits")
				})
				s.expect(!slices.ContainsFunc(g.members, (*member).hasStrayRecord), "a replica has the wrong record")
				s.expectServed(c, write, waitLimit)
			})
		})
	}
}

// S4103
func TestAFollowerGetsItsLogDuringALongDelta(t *testing.T) {
	shape := deltaShape(1, 3)
	scale := shape.limits
	shape.limits = func(l *limits.Set) { scale(l); l.CatchUp.Pages.Set(1) }
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		stop := s.keepFull(g, services[0])
		m := s.follower(g)
		m.kill()
		s.fill(services[1], deltaStateBytes)
		s.pass(10 * time.Second)
		m.start()
		s.expectEvent("delta begun")
		m.hardware.Hung = []string{"pull"}
		s.await(10*time.Second, func() string { return unless(m.steady, "its vote doesn't count") })
		s.expect(s.reached["event: delta installed"]+s.reached["event: delta given up"] == 0, "its delta has ended")
		stop()
		defer s.killOne(g.leader())()
		m.hardware.Hung = nil
		s.expectServed(services[1], testservice.Task{}, time.Minute)
	})
}

// L4014
func TestADeltaEndsBeforeEitherDiskIsLow(t *testing.T) {
	t.Parallel()
	type squeeze func(s *simulation, receiver, sender *member)
	leave := func(m *member, spare int64) { m.fill(uint64(2*m.disk.Ballast().Size()+spare), 32) } // a disk is low with three reserves left
	for name, c := range map[string]struct {
		before, during squeeze
	}{
		"the receiver has no room":    {before: func(_ *simulation, m, _ *member) { leave(m, 3*deltaStateBytes/2) }},
		"the receiver loses its room": {during: func(_ *simulation, m, _ *member) { leave(m, deltaStateBytes/2) }},
		"the sender does":             {during: func(_ *simulation, _, m *member) { leave(m, -1<<20) }},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, deltaShape(1, 3), func(s *simulation) {
				services, g := s.deployOn(0, 0), s.groups[0]
				stop := s.keepFull(g, services[0])
				followers := except(g.members, g.leader())
				m := followers[0]
				m.kill()
				s.fill(services[1], deltaStateBytes)
				s.pass(10 * time.Second)
				m.hardware.Latency = 100 * time.Millisecond
				if c.before != nil {
					c.before(s, m, followers[1])
					m.start()
					sent := s.countDeltas()
					s.pass(5 * time.Second)
					s.expectNoneSentItsState(sent, g, deltaStateBytes/2) // it may fetch what is left once it has run the large writes
				} else {
					m.start()
					s.expectEvent("delta begun")
					c.during(s, m, followers[1])
					s.pass(3 * time.Second)
					s.expect(s.reached["event: delta given up"] > 0 && s.reached["event: delta installed"] == 0, "the delta has gone on")
				}
				stop()
				m.hardware.Latency = 0
			})
		})
	}
}

// P4315
func TestAStuckFollowersDeltaResumes(t *testing.T) {
	t.Parallel()
	const grownBytes = 3 * deltaStateBytes
	for name, interrupt := range map[string]func(s *simulation, receiver, sender *member){
		"after a power cut": func(s *simulation, m, _ *member) { s.cutPowerOfOne(m)() },
		"after a cut link": func(s *simulation, m, _ *member) {
			defer s.cutOff(m)()
			s.pass(12 * time.Second)
		},
		"with another sender": func(s *simulation, _, sender *member) { s.After(time.Minute, s.killOne(sender)) },
	} {
		t.Run(name, func(t *testing.T) {
			shape := stuckShape(1, 5)
			tuning := shape.tuning
			shape.tuning = func() replica.Tuning {
				t := tuning()
				t.PageBytes, t.HistoryBytes = 8<<10, 8*grownBytes
				return t
			}
			scenario(t, shape, func(s *simulation) {
				services, g := s.deployOn(0, 0), s.groups[0]
				s.fill(services[0], deltaStateBytes)
				m := s.leaveBehindTheLog(g, services[0], time.Second, func(m *member) func() {
					m.kill()
					s.fill(services[1], grownBytes)
					s.awaitCalls()
					return m.start
				})
				sent := s.countDeltas()
				total := func() (bytes int) {
					for _, peer := range except(g.members, m) {
						bytes += sent[peer.id]
					}
					return bytes
				}
				for deadline := s.Now() + 20*time.Second; total() < grownBytes*3/4; s.pass(100 * time.Microsecond) {
					s.expect(s.Now() < deadline, "it has fetched %d bytes", total())
				}
				interrupt(s, m, slices.MaxFunc(except(g.members, m), func(a, b *member) int { return sent[a.id] - sent[b.id] }))
				s.expectEvent("delta installed")
				s.expect(s.reached["event: delta resumed"] > 0 && s.reached["event: catch-up begun"] == 0, "it has not resumed")
				s.expect(total() < grownBytes*3/2, "it was sent %d bytes, for %d", total(), grownBytes)
			})
		})
	}
}

// P4317
func TestAFollowerThatWasCutOffForMinutesIsSentOnlyWhatHasChanged(t *testing.T) {
	scenario(t, stuckShape(1, 5), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		s.fill(service, 2*deltaStateBytes)
		s.pass(2 * time.Minute)
		s.leaveBehindTheLog(g, service, 2*time.Minute, func(m *member) func() {
			s.awaitCheckpoint(m, service)
			s.pass(time.Second)
			mend := s.cutOff(m)
			return func() {
				history, _ := m.replica.Holdings().Store.History()
				s.expect(len(history) > 1, "its history is %v, so it needs a peer's checkpoint of that very index", history)
				mend()
			}
		})
		sent := s.countDeltas()
		s.expectEvent("log rebased")
		s.await(waitLimit, s.unreadyReplicas)
		s.expectNoneSentItsState(sent, g, deltaStateBytes/4)
	})
}
