package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/testing/sim/testservice"
)

func TestAReplicaWhoseDiskHangsIsNotReady(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lanes []string
		busy  bool
		words string
	}{
		{logDiskLanes, false, "its log's disk"},
		{storeDiskLanes, false, "its store's disk"},
		{storeDiskLanes, true, "its store's disk"},
		{[]string{"log"}, true, "its log's disk"},
		{[]string{"machine"}, true, "has applied no entry"},
	} {
		t.Run(fmt.Sprint(c.lanes, c.busy), func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				service, g := s.deployOn(0)[0], s.groups[0]
				if s.pass(time.Second); c.busy {
					defer s.keepCalling(service, 10*time.Millisecond, testservice.Task{Keys: 10, Writes: 1})()
				}
				sick := except(g.members, g.leader())[0]
				sick.hardware.Hung = c.lanes
				s.pass(8 * time.Second)
				for _, m := range g.members {
					s.expect(m.replica.Health().Ready == (m != sick), "%v", m)
				}
				s.expect(strings.Contains(sick.replica.Health().WaitingFor, c.words), "%v", sick)
				sick.hardware.Hung = nil
				s.await(waitLimit, s.unreadyReplicas)
			})
		})
	}
}

func TestADiskThatHasJustBegunToHangProvesNothing(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		proven := &control.Question{Kind: &control.Question_Health{Health: true}, ProveDisks: true}
		m := except(s.groups[0].members, s.groups[0].leader())[0]
		for _, lanes := range [][]string{logDiskLanes, storeDiskLanes} {
			m.hardware.Hung = lanes
			s.expect(m.ask(proven) == nil, "it has answered, though %v hang", lanes)
			m.hardware.Hung = nil
			s.expect(m.ask(proven).GetHealth().GetReady(), "it isn't ready, though its disks are back")
		}
	})
}
