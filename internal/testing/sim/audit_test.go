package sim

import (
	"slices"
	"strings"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

func TestTheAuditNoticesEachWayOfBreakingAPromise(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		caller, callee := services[0], services[1]
		s.outcomeOf(s.ask(caller, relay(callee, 20)))
		s.readDiaries()
		runs := indicesOf(callee.diary, testservice.Ran)
		first, second, heard := runs[0], runs[1], indicesOf(caller.diary, testservice.Heard)[0]

		for complaint, forge := range map[string]func(){
			"is not in the final state": func() { callee.diary = slices.Delete(callee.diary, first, first+1) },
			"twice":                     func() { callee.diary = append(callee.diary, callee.diary[first]) },
			"after call":                func() { callee.diary[first], callee.diary[second] = callee.diary[second], callee.diary[first] },
			"doesn't continue":          func() { callee.diary[first].Mark.Chain++ },
			"had no outcome":            func() { caller.diary = slices.Delete(caller.diary, heard, heard+1) },
			"wasn't waiting for":        func() { caller.diary = append(caller.diary, caller.diary[heard]) },
			"for no fault of its own": func() {
				callee.diary = []testservice.Line{}
				caller.diary[heard].Detail, caller.diary[heard].Body = uint8(grid.Rejected), []byte("it has moved")
			},
		} {
			trueCaller, trueCallee := slices.Clone(caller.diary), slices.Clone(callee.diary)
			forge()
			err := (&audit{excusable: s.excusable}).check(s.services, s.clients.outcomes)
			if err == nil || !strings.Contains(err.Error(), complaint) {
				t.Errorf("the audit should say %q, and says: %v", complaint, err)
			}
			caller.diary, callee.diary = trueCaller, trueCallee
		}
	})
}

func indicesOf(diary []testservice.Line, deed testservice.Deed) (indices []int) {
	for i, line := range diary {
		if line.Deed == deed {
			indices = append(indices, i)
		}
	}
	return indices
}
