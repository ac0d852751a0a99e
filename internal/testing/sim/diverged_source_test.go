package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// keepsStrayValue reports whether most replicas of a service's owner have the value that only a diverged replica writes.
func (s *simulation) keepsStrayValue(c *service) bool {
	where, answered := new(apiv1.WhereResponse), false
	s.command(&request.Command{Kind: &request.Command_Where{Where: &apiv1.WhereRequest{Address: c.address}}}, where, func(error) { answered = true })
	s.await(waitLimit, func() string { return unless(answered, "the registry doesn't say where the service is") })
	g, stray := s.groups[where.Group], 0
	s.await(waitLimit, func() string { // one may have been outvoted meanwhile
		return unless(!slices.ContainsFunc(g.members, func(m *member) bool { return m.replica.Holdings().Host == nil }), "a replica has no state")
	})
	for _, m := range g.members {
		held := m.replica.Holdings()
		if space, runs := held.Host.SpaceOf(grid.ServiceID(where.Service.Id)); runs {
			if value, _ := held.Store.Get(space, []byte("dx")); !bytes.Equal(value, make([]byte, 8)) {
				stray++
			}
		}
	}
	return stray >= grid.Majority(len(g.members))
}

// One replica of the source writes one wrong value, and all the others write the right one. The move may end either way,
// but the state that the service goes on with must be that of the source's majority.
func TestOneDivergedLeaderDoesNotChangeAMovingServiceForGood(t *testing.T) {
	t.Parallel()
	plots := map[string]func(s *simulation, mover *service, diverge func()) (id uint64){
		"once the copies are verified": func(s *simulation, mover *service, diverge func()) uint64 {
			s.fill(mover, 300<<10)
			s.awaitCalls()
			id := s.pauseOnceChecked(mover)
			diverge()
			s.setPaused(id, false)
			return id
		},
		// All of a small service comes from the leader, so here the wrong write may come before the move.
		"just before a small service moves": func(s *simulation, mover *service, diverge func()) uint64 {
			for _, m := range except(s.groups[0].members, s.groups[0].leader()) {
				m.hardware.Drag[world.Compute] = 100 * time.Millisecond // as in a busy group
			}
			diverge()
			return s.startMove(mover, 1)
		},
	}
	for _, replicas := range []int{3, 7} {
		for when, plot := range plots {
			t.Run(fmt.Sprint(replicas, " replicas, ", when), func(t *testing.T) {
				scenario(t, calm(2, replicas), func(s *simulation) {
					services := s.deployOn(0, 0)
					mover, resident := services[0], services[1]
					s.outcomeOf(s.ask(mover, testservice.Task{}))
					s.endOf(plot(s, mover, func() {
						s.diverge(s.groups[0].leader())
						s.outcomeOf(s.ask(mover, testservice.Task{}))
						s.expect(s.reached["replica diverged"] == 1, "no replica has diverged")
					}))
					stop := s.keepCalling(resident, 2*time.Millisecond, testservice.Task{}) // until the next audit
					s.await(waitLimit, s.unreadyReplicas)
					stop()
					s.awaitCalls()
					s.pass(time.Second)
					s.expect(!s.keepsStrayValue(mover), "promise 3: the service goes on with a value that only one replica of its source wrote")
				})
			})
		}
	}
}

// One follower of the source has diverged, and its leader doesn't hear it, so no audit finds it in time. A majority of the
// source has the right state, and a majority of the destination is up and can reach that. So the move can finish.
func TestOneDivergedFollowerDoesNotAbortAMove(t *testing.T) {
	t.Parallel()
	// The follower spoils 2 copies of 3, and 3 of 7. The dead replica of the destination is one whose copy would be right.
	for _, c := range []struct{ replicas, bytes, dead int }{{3, 300 << 10, 0}, {7, 600 << 10, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			shape := calm(2, c.replicas)
			shape.tuning = func() replica.Tuning {
				t := smallTuning()
				t.PageBytes = 1 << 10 // so that each copy has two senders
				return t
			}
			scenario(t, shape, func(s *simulation) {
				services, source := s.deployOn(0, 0), s.groups[0]
				mover, resident := services[0], services[1]
				s.fill(mover, c.bytes)
				s.awaitCalls()
				diverged := except(source.members, source.leader())[0]
				s.diverge(diverged)
				mend := s.sever(func(from, to grid.NodeID) bool { return from == diverged.id && to.Group == source.id })
				s.outcomeOf(s.ask(mover, testservice.Task{}))
				s.when(phaseCopied, func(*sighting) {
					for _, m := range s.groups[1].members[c.replicas/2:][:c.dead] {
						m.kill()
					}
				})
				s.move(mover, 1)
				mend()
				stop := s.keepCalling(resident, 2*time.Millisecond, testservice.Task{}) // until the next audit
				s.heal()
				s.await(waitLimit, s.unreadyReplicas)
				stop()
				s.awaitCalls()
				s.await(waitLimit, s.laggingReplicas)
				s.expect(!s.keepsStrayValue(mover), "the service goes on with the wrong value")
			})
		})
	}
}
