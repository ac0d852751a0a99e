package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// L18. The service has called nobody, but a call back could be on its way through the groups that stop. They do so for longer
// than the time for a reply, and all are up together for well under that. The service then gets the rest of its time, and no more than all of it.
func TestShortStopsOfOtherGroupsDoNotUseUpTheTimeForAReply(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	pause := func(s *simulation, g *group, d time.Duration) {
		for _, m := range g.members {
			defer s.pause(m)()
		}
		s.pass(d)
	}
	restart := func(s *simulation, g *group, d time.Duration) {
		s.killGroup(g)
		s.pass(d)
		s.restart(g.members)
	}
	for name, c := range map[string]struct {
		stop     func(*simulation, *group, time.Duration)
		inTurn   []int
		down, up time.Duration
	}{
		"pauses of 0.3 s":         {pause, []int{1}, 300 * ms, 100 * ms},
		"pauses of 0.9 s":         {pause, []int{1}, 900 * ms, 400 * ms},
		"pauses of 2.5 s":         {pause, []int{1}, 2500 * ms, 1000 * ms},
		"two groups in turn":      {pause, []int{1, 2}, 700 * ms, 300 * ms},
		"in turn with its own":    {pause, []int{0, 1, 1, 1}, 700 * ms, 300 * ms},
		"restarts of all of them": {restart, []int{1}, 800 * ms, 400 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				call := s.ask(s.deployOn(0, 1, 2)[0], testservice.Task{Ending: testservice.Never})
				s.pass(time.Second)
				stops := int(150 * time.Second / c.down)
				for i := range stops {
					c.stop(s, s.groups[c.inTurn[i%len(c.inTurn)]], c.down)
					s.pass(c.up)
					s.expect(call.outcome == nil, "the time for the reply has run out after %d stops, with %v between them", i+1, time.Duration(i+1)*c.up)
				}
				left := time.Duration(0)
				for ; call.outcome == nil && left < grid.MaxReplyWait*13/12; left += time.Second {
					s.pass(time.Second)
				}
				s.expect(call.outcome != nil && call.outcome.status == grid.NoReply, "the forgotten reply has not ended")
				t.Logf("%v counted, with %v between the stops", grid.MaxReplyWait-left, time.Duration(stops)*c.up)
			})
		})
	}
}
