package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// obeyed gives a command once, and returns its refusal, if any. A change that is saved, and that a dead group can't
// confirm, is not refused.
func (s *simulation) obeyed(c *request.Command) (err error) {
	answered := false
	s.gateways[0].router.Submit(grid.Registry, c.Encode(), waitLimit, func(encoded []byte, failure error) {
		if answered, err = true, failure; failure == nil {
			if r, refusal := request.Decode(encoded, nil); r.Code != request.Response_UNAVAILABLE {
				err = refusal
			}
		}
	})
	s.await(2*waitLimit, func() string { return unless(answered, "a command has no response") })
	return err
}

// The destination is destroyed when it has said that the move is prepared. The operator does what the runbook says of a
// group that is gone: gives up on its services, and retires it.
func TestADestinationThatIsDestroyedAtTheCommitCanBeRetired(t *testing.T) {
	t.Parallel()
	for _, phase := range []string{phaseFollowing, phasePrepared, phaseCommitted, phaseSettled} {
		t.Run(phase, func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services, gone := s.deployOn(0, 1), s.groups[2]
				mover, caller := services[0], services[1]
				s.fill(mover, 100<<10)
				s.awaitCalls()
				s.watch.promptly = phase
				s.when(phase, func(*sighting) { s.killGroup(gone) })
				id := s.startMove(mover, gone.id)
				s.awaitPhase(id, phase)
				s.ask(caller, relay(mover, 1))
				s.pass(3 * time.Minute)

				mover.doomed = true
				s.obeyed(&request.Command{Kind: &request.Command_Cancel{Cancel: &apiv1.CancelRequest{Ids: []uint64{id}}}})
				undeleted := s.obeyed(&request.Command{Kind: &request.Command_Delete{Delete: &apiv1.DeleteRequest{Address: mover.address}}})
				retire := &apiv1.RetireGroupRequest{Group: uint32(gone.id), Dead: true}
				unretired := s.obeyed(&request.Command{Kind: &request.Command_RetireGroup{RetireGroup: retire}})
				m := s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}})[0]
				s.expect(unretired == nil, "nothing ends the move, which is %v\n\tdelete: %v\n\tretire: %v", m.Phase.Word(), undeleted, unretired)

				s.endOf(id)
				s.pass(time.Minute) // for the source to free its copy
				s.groups = s.groups[:gone.id]
			})
		})
	}
}

// A group that was down during a retirement comes back together with the retired one, and hears the registry last. It
// still routes the outcomes for a service that has moved to the retired group, which takes them and can't pass them on.
func TestAnOutcomeIsNotLostInARetiredGroupThatComesBack(t *testing.T) {
	t.Parallel()
	for name, comesBack := range map[string]bool{"it stays dead": false, "it comes back": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services, late := s.deployOn(2, 1), s.groups[1]
				caller, callee := services[0], services[1]
				s.outcomeOf(s.ask(caller, relayAndWait(callee, 1)))
				s.killGroup(late)
				s.move(caller, 0)
				s.outcomeOf(s.ask(caller, relay(callee, 1)))
				s.killGroup(s.groups[2])
				gone := s.retireDead()

				hearRegistry := s.cutLinks(grid.Registry, late.id)
				s.cutLinks(grid.Registry, gone.id) // or its replicas would stop
				if s.restart(late.members); comesBack {
					s.restart(gone.members)
				}
				s.pass(10 * time.Second)
				hearRegistry()
				s.killGroup(gone)
				s.groups = s.groups[:gone.id]
				s.readDiaries()
			})
		})
	}
}

// storingCopies gives every copy of an outcome a key of its own. Those in their callers' records never keep a delete waiting for space.
func storingCopies(shape setup) setup {
	others := shape.limits
	shape.limits = func(l *limits.Set) {
		if l.Host.InlineOutcomesBytes.Set(1); others != nil {
			others(l)
		}
	}
	return shape
}

func withEitherCopies(shape setup) map[string]setup {
	return map[string]setup{"inline": shape, "stored": storingCopies(shape)}
}

// stripOn has a group hear of a delete while its disks are too full for the service's copies of outcomes.
func (s *simulation) stripOn(g *group, hearOfDelete func()) {
	free := s.leaveSpace(g.members, 0, 9)
	s.pass(5 * time.Second)
	hearOfDelete()
	if s.newLimits().Host.InlineOutcomesBytes.Get() == 1 {
		s.expectEvent("deleted service stripped")
	} else {
		s.pass(5 * time.Second) // inline copies leave nothing to strip
	}
	free()
	s.pass(5 * time.Second)
}

// The dead group has never had a service or a message. The caller has moved, and the outcomes of its calls are safe in its
// old owner, which has yet to forward them. The callee is deleted on full disks, and keeps its copies.
func TestRetiringAnEmptyGroupLosesNoOutcomeThatIsBeingForwarded(t *testing.T) {
	for copies, shape := range withEitherCopies(cramped(4, 3)) {
		t.Run(copies, func(t *testing.T) {
			scenario(t, shape, func(s *simulation) {
				services := s.deployOn(0, 2)
				caller, callee := services[0], services[1]
				s.killGroup(s.groups[3])
				calleeHears := s.cutLinks(grid.Registry, 2)
				s.move(caller, 1)
				forward := s.cutLinks(0, 1)
				s.outcomeOf(s.ask(caller, relay(callee, 5)))
				s.expectEvent("forwarded")
				calleeHears()
				s.stripOn(s.groups[2], func() { s.delete(callee) })
				gone := s.retireDead()
				s.pass(time.Second)
				s.expect(s.reached["event: outcome sent again from its copy"] >= 5, "the callee has not sent its copies")
				forward()
				s.groups = s.groups[:gone.id]
				s.readDiaries()
				s.expect(s.heard(caller, grid.Lost, "retired") == 0, "%d of 5 outcomes were replaced by Lost", s.heard(caller, grid.Lost, "retired"))
			})
		})
	}
}

// As before, but the call is made after the retirement, so that no inquiry of that time names it.
func TestALaterCallIsNotLeftWaitingByARetiredGroupThatComesBack(t *testing.T) {
	for copies, shape := range withEitherCopies(cramped(3, 3)) {
		t.Run(copies, func(t *testing.T) {
			swallowLaterOutcome(t, shape, true, true)
		})
	}
}

func TestAnOutcomeThatARetiredGroupSwallowedIsSentAgain(t *testing.T) {
	swallowLaterOutcome(t, calm(3, 3), false, false)
}

func TestAnOutcomeThatARetiredGroupSwallowedIsSentAgainByADeletedService(t *testing.T) {
	swallowLaterOutcome(t, calm(3, 3), true, false)
}

func swallowLaterOutcome(t *testing.T, shape setup, deleted, full bool) {
	scenario(t, shape, func(s *simulation) {
		services, late := s.deployOn(2, 1), s.groups[1]
		caller, callee := services[0], services[1]
		hearRegistry := s.cutLinks(grid.Registry, late.id)
		if s.killGroup(late); deleted {
			s.delete(callee)
		}
		s.move(caller, 0)
		s.killGroup(s.groups[2])
		gone := s.retireDead()

		s.cutLinks(grid.Registry, gone.id)
		s.restart(late.members)
		s.restart(gone.members)
		s.outcomeOf(s.ask(caller, relay(callee, 1)))
		if s.pass(10 * time.Second); full {
			s.stripOn(late, hearRegistry)
		} else {
			hearRegistry()
		}
		s.killGroup(gone)
		s.groups = s.groups[:gone.id]
		s.readDiaries()
		s.expect(s.heard(caller, grid.Lost, "retired") == 0, "the outcome was lost")
	})
}

// Both ends keep moving, with links that come and go, while groups that never had anything are retired.
func TestRetiringEmptyGroupsLosesNoOutcomeOfServicesThatKeepMoving(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			shape := calm(6, 3)
			if seed < 6 {
				shape = withShelves(1, shape) // so that callees keep asking which outcomes their callers lack
			}
			scenarioWithSeed(t, seed+1, shape, func(s *simulation) {
				random := rand.New(rand.NewPCG(seed, 0))
				services, at := s.deployOn(0, 1), []int{0, 1}
				stops := []func(){
					s.keepCalling(services[0], 10*time.Millisecond, relay(services[1], 2)),
					s.keepCalling(services[1], 10*time.Millisecond, relay(services[0], 2)),
				}
				for step := range 12 {
					i := random.IntN(2)
					from := at[i]
					at[i] = (from + 1 + random.IntN(3)) % 4
					// The peer's group hears late of the move, and the old owner is slow to pass on what it is therefore sent.
					hear := func() {}
					if peer := at[1-i]; peer != from && peer != at[i] {
						hear = s.cutLinks(grid.Registry, grid.GroupID(peer))
					}
					s.move(services[i], grid.GroupID(at[i]))
					forward := s.cutLinks(grid.GroupID(from), grid.GroupID(at[i]))
					s.pass(100 * time.Millisecond)
					if hear(); step%5 == 2 {
						s.killGroup(s.groups[len(s.groups)-1])
						s.groups = s.groups[:s.retireDead().id]
					}
					s.After(time.Duration(random.IntN(1500))*time.Millisecond, forward)
				}
				for _, stop := range stops {
					stop()
				}
				s.awaitCalls()
				s.readDiaries()
				for _, c := range services {
					s.expect(s.heard(c, grid.Lost, "") == 0, "%d outcomes were replaced by Lost", s.heard(c, grid.Lost, ""))
				}
			})
		})
	}
}

// A copy of an outcome hides a wrong Lost. Here the callees are destroyed, each with its group, while their outcomes are in a group
// that the caller has left. The caller moves on while it doubts.
func TestRetiringItsCalleesGroupsLosesNoOutcomeOnItsWayToAServiceThatKeepsMoving(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenarioWithSeed(t, seed+1, calm(6, 3), func(s *simulation) {
				random := rand.New(rand.NewPCG(seed, 0))
				services, at := s.deployOn(1, 5, 4), grid.GroupID(1) // group 0 gets the deleted services
				caller := services[0]
				for _, callee := range services[1:] {
					doomed, from, doubted := s.groups[len(s.groups)-1], at, s.reached["event: lost outcome doubted"]
					s.cutLinks(grid.Registry, doomed.id)
					at = at%3 + 1
					s.move(caller, at)
					forward := s.cutLinks(from, at)
					s.outcomeOf(s.ask(caller, relay(callee, 5)))
					s.pass(5 * time.Second)
					s.killGroup(doomed)
					s.delete(callee)
					s.pass(time.Second)
					s.groups = s.groups[:s.retireDead().id]
					s.await(waitLimit, func() string {
						return unless(s.reached["event: lost outcome doubted"] > doubted, "no outcome is said to be lost")
					})
					s.After(time.Duration(random.IntN(3000))*time.Millisecond, forward)
					for range 3 {
						at = 1 + 2 + 3 - from - at
						s.move(caller, at)
					}
					s.pass(10 * time.Second)
				}
				s.readDiaries()
				own := s.heard(caller, grid.Replied, "") + s.heard(caller, grid.Rejected, testservice.AsAsked)
				s.expect(own == 10, "%d of 10 calls have the outcomes that the services gave", own)
			})
		})
	}
}
