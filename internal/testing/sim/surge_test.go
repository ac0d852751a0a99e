package sim

import (
	"cmp"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// A surge is traffic that doesn't wait for its answers, and what has become of it.
type surge struct {
	began            time.Duration
	refused, ordered time.Duration // how long after that the first call was refused, and the first move ordered; or 0
}

// surgeOn offers some services a share of a usual machine's time in all, from a second on.
func (s *simulation) surgeOn(services []*service, share float64, length time.Duration) *surge {
	u := &surge{began: s.Now() + time.Second}
	refusals, orders := s.reached["gateway said overloaded"], len(s.operator.accepted)
	s.After(time.Second, func() {
		s.often(time.Duration(float64(surgeWork)/share), func() bool {
			s.askAnyOf(services)
			if s.reached["gateway said overloaded"] > refusals {
				u.refused = cmp.Or(u.refused, s.Now()-u.began)
			}
			if len(s.operator.accepted) > orders {
				u.ordered = cmp.Or(u.ordered, s.Now()-u.began)
			}
			return s.Now() < u.began+length
		})
	})
	return u
}

// warmGrid gives group 0 some services, which keep it a third busy.
func (s *simulation) warmGrid(n int) (services []*service, stop func()) {
	s.setPaces(1, 1, 1)
	services, going := s.deployOn(make([]grid.GroupID, n)...), true
	s.often(3*surgeWork, func() bool { s.askAnyOf(services); return going })
	s.pass(4 * time.Second)
	return services, func() { going = false }
}

const surgeWork = 2 * time.Millisecond

// askAnyOf makes a call that is not refused for its own timeout.
func (s *simulation) askAnyOf(services []*service) {
	from := s.newSession(pick(s.Rand, services...))
	from.patience = 10 * time.Second
	s.perform(from, testservice.Task{Work: surgeWork})
}

func TestASurgeIsCooledBeforeAnyCallIsRefused(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services, stop := s.warmGrid(12)
		u := s.surgeOn(services, 1.4, 5*time.Second)
		s.expectOnlyTo(s.fly(6*time.Second), 1, 2)
		s.expect(u.ordered < 500*time.Millisecond && u.refused == 0, "%+v", *u)
		stop()
	})
}

func TestAHotSpotIsCooledByTheGroupsThatItHasJustLeft(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services, stop := s.warmGrid(12)
		_, stop1 := s.heat(1, 2, 0.36)
		_, stop2 := s.heat(2, 2, 0.36)
		s.pass(4 * time.Second)
		s.After(time.Second, func() { stop1(); stop2() })
		u := s.surgeOn(services, 1.4, 3*time.Second)
		s.fly(4 * time.Second)
		s.expect(u.refused == 0, "%+v", *u)
		stop()
	})
}

func TestCallsWaitForReliefThatIsLateButNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		late    time.Duration
		refuses bool
	}{"a little": {800 * time.Millisecond, false}, "very": {5 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services, stop := s.warmGrid(12)
				s.After(time.Second+c.late, s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && (to.Group == 1 || to.Group == 2) }))
				u := s.surgeOn(services, 1.4, 4*time.Second)
				s.fly(5 * time.Second)
				s.expect(c.refuses == (u.refused > 0), "%+v", *u)
				s.expect(!c.refuses || u.refused > time.Second && u.refused < 3*time.Second, "%+v", *u)
				stop()
			})
		})
	}
}

func TestCallsAreRefusedAsEarlyAsEverIfNoMoveCanHelp(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services, stop := s.warmGrid(1)
		u := s.surgeOn(services, 1.4, 3*time.Second)
		s.expect(len(s.fly(4*time.Second)) == 0, "the service has moved")
		s.expect(u.refused > 0 && u.refused < time.Second, "%+v", *u)
		stop()
	})
}

func TestATroubleThatPassesMovesNothing(t *testing.T) {
	for name, trouble := range map[string]func(s *simulation, services []*service){
		"a spike": func(s *simulation, services []*service) { s.surgeOn(services, 2.5, 120*time.Millisecond) },
		"a burst": func(s *simulation, services []*service) { s.surgeOn(services, 60, 10*time.Millisecond) },
		"a deep slow spell": func(s *simulation, _ []*service) {
			s.After(time.Second, func() { s.setPaces(12) })
			s.After(time.Second+250*time.Millisecond, func() { s.setPaces(1) })
		},
		"a slow spell": func(s *simulation, services []*service) {
			s.setPaces(0.1, 0.1, 0.1)
			s.surgeOn(services, 2, 3*time.Second)
			s.After(3*time.Second, func() { s.setPaces(1) })
			s.After(3*time.Second+300*time.Millisecond, func() { s.setPaces(0.1) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services, stop := s.warmGrid(12)
				trouble(s, services)
				went := s.fly(5 * time.Second)
				s.expect(len(went) == 0, "these have moved: %v", went)
				stop()
			})
		})
	}
}
