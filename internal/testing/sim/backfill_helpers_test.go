package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// S964: a returning follower gets its old entries from another follower, and must not depend on that.
func TestAReturningFollowerCatchesUpWhateverBecomesOfItsHelper(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *simulation, leader, helper, returned *member){
		"nothing": func(*simulation, *member, *member, *member) {},
		"their link is cut": func(s *simulation, _, helper, returned *member) {
			s.sever(func(from, to grid.NodeID) bool { return from == helper.id && to == returned.id })
			s.expectEvent("helper given up")
		},
		"their link is slow": func(s *simulation, _, _, _ *member) {
			s.Weather.BulkByte = 3 * time.Microsecond
			s.expectEvent("helper given up")
		},
		"the helper restarts": func(_ *simulation, _, helper, _ *member) { helper.kill(); helper.start() },
		"the leader restarts": func(_ *simulation, leader, _, _ *member) { leader.kill(); leader.start() },
	} {
		t.Run(name, func(t *testing.T) {
			afterAnAbsence(t, func(s *simulation, returned *member, stop func()) {
				s.expectEvent("old entries sent for the leader")
				g := s.groups[0]
				fault(s, g.leader(), except(except(g.members, g.leader()), returned)[0], returned)
				s.await(8*time.Second, s.unreadyReplicas)
				s.expect(s.reached["event: catch-up begun"] == 0, "it had to fetch a state")
				stop()
			})
		})
	}
}
