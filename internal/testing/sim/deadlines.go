package sim

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// Deadlines are judged by the groups' wall times, which may be hours wrong. So the simulation checks them as the run
// goes, against the wall time of the entry in which each handler ran, and needs no tolerance for clocks. That a rejected
// call had no effect is left to the audit, as for any other reject.

// deadlines is what the outside knows of them.
type deadlines struct {
	of     map[callID]grid.Time // in wall time, for each call that has one
	latest grid.Time            // the latest wall time that any group has had
}

// A timing is something that a handler has done with a call, in an entry that the replica may yet abandon.
type timing struct {
	step   uint64           // of the universe
	deed   testservice.Deed // Ran, Called with a deadline, or Heard that it had missed that
	call   callID
	within time.Duration
}

// drawWithin returns how far off a call's deadline is, or 0 for none.
func (s *simulation) drawWithin() time.Duration {
	if !s.Chance(s.setup.deadlines) {
		return 0
	}
	return s.Between(time.Millisecond, 4*time.Second)
}

func (s *simulation) drawDeadline() grid.Time {
	if within := s.drawWithin(); within != 0 {
		return s.TrueTime().Add(within)
	}
	return 0
}

// Began implements testservice.Observer.
func (m *member) Began(caller string, number uint64) {
	m.begun = callID{caller, number}
	m.timings = append(m.timings, timing{m.s.Steps(), testservice.Ran, callID{caller, number}, 0})
}

// Timed implements testservice.Observer.
func (m *member) Timed(caller string, number uint64, within time.Duration) {
	m.timings = append(m.timings, timing{m.s.Steps(), testservice.Called, callID{caller, number}, within})
}

// Missed implements testservice.Observer.
func (m *member) Missed(caller string, number uint64) {
	m.timings = append(m.timings, timing{m.s.Steps(), testservice.Heard, callID{caller, number}, 0})
}

// checkDeadlines is called at the end of an entry, with its wall time.
func (m *member) checkDeadlines(e execution) {
	timings, wall, s := e.timings, e.wall, m.s
	if e.strayed && s.setup.swayed {
		return
	}
	s.deadlines.latest = max(s.deadlines.latest, wall)
	for _, t := range timings {
		switch deadline, timed := s.deadlines.of[t.call]; {
		case t.deed == testservice.Called:
			s.deadlines.of[t.call] = wall.Add(t.within) // whatever the caller's own calendar shows
		case t.deed == testservice.Heard:
			s.checkMissed(t.call)
		case timed && wall > deadline:
			s.fail("call %d from %s began %v after its deadline, on replica %v", t.call.number, t.call.caller, wall.Sub(deadline), m.id)
		case timed:
			s.count("call began by its deadline")
		}
	}
}

// checkMissed is called when a caller hears that its call was rejected for its deadline.
func (s *simulation) checkMissed(call callID) {
	s.count("call missed its deadline")
	if deadline, timed := s.deadlines.of[call]; !timed {
		s.fail("promise 5: call %d from %s had no deadline, and was rejected for it", call.number, call.caller)
	} else if deadline >= s.deadlines.latest {
		s.fail("promise 5: call %d from %s was rejected %v before its deadline", call.number, call.caller, deadline.Sub(s.deadlines.latest))
	}
}
