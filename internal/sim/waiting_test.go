package sim

import (
	"strings"
	"testing"
	"time"

	"meridian/internal/sim/simdisk"
	"meridian/internal/sim/witness"
)

// expectToCheckpointAndRead holds a group with full disks to its promise, and then gives it space.
func (s *simulation) expectToCheckpointAndRead(doomed, read *service, g *group) {
	s.delete(doomed)
	s.pass(freedWithin)
	s.expect(s.reached["event: deleted"] > 0, "the group can't delete a service\n%s", s.describe())
	answered := false
	s.readPage(read, func(int, int) { answered = true })
	s.pass(10 * time.Second)
	s.expect(answered, "the group answers no read\n%s", s.describe())
	for _, m := range g.members {
		s.expect(!strings.Contains(m.replica.Health().WaitingFor, "can't keep up"), "a replica can't write a checkpoint\n%s", s.describe())
		m.disk.SetFree(simdisk.Capacity)
	}
}

// Twice the reserve waits for a group that is down, and then the disks fill. No checkpoint fits until that has been sent.
func TestCallsThatWaitedBeforeTheDisksFilledDoNotStopTheirGroupForGood(t *testing.T) {
	story(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0, 0, 1)
		caller, doomed, read, callee := services[0], services[1], services[2], services[3]
		for _, m := range s.groups[1].members {
			m.kill()
		}
		s.outcomeOf(s.ask(caller, witness.Task{Path: []string{callee.address, strings.Repeat("x", 10<<10)}, Fan: 200}))
		for _, m := range s.groups[0].members {
			m.fill(0, 32)
		}
		stop := s.keepCalling(read, 100*time.Millisecond, witness.Task{})
		s.pass(10 * time.Second)
		stop()
		for _, m := range s.groups[1].members {
			m.start()
		}
		s.expectToCheckpointAndRead(doomed, read, s.groups[0])
	})
}
