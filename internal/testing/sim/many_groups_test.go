package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/stream"
)

var largeGrid = flag.Bool("large-grid", false, "give TestManyMovesAmongManyGroupsEnd 140 groups of 7, and 5,000 moves")

func TestManyMovesAmongManyGroupsEnd(t *testing.T) {
	groups, replicas, moves := 20, 1, 200
	if *largeGrid {
		groups, replicas, moves = 140, 7, 5000
	}
	scenario(t, calm(groups, replicas), func(s *simulation) {
		services, order := s.deploy(moves), new(apiv1.OrderRequest)
		for i, c := range services {
			s.ask(c, relay(services[(i+1)%moves], 1))
			order.Moves = append(order.Moves, to(c, grid.GroupID((i+1+i/groups%(groups-1))%groups)))
		}
		s.awaitCalls()
		frames := 0
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			s.overhear(from, to, frame)
			frames++
		}
		began := s.Now()
		s.expect(len(s.give(order).Moves) == moves, "some moves were refused")
		s.await(waitLimit, func() string {
			active := s.listMoves(&apiv1.ListMovesRequest{Active: true, Limit: 1})
			return unless(len(active) == 0, fmt.Sprint("a move has not ended: ", active))
		})
		t.Logf("%d moves took %v of simulated time, and %d frames", moves, s.Now()-began, frames)
		for _, m := range s.listMoves(&apiv1.ListMovesRequest{Limit: uint32(moves)}) {
			s.expect(m.Phase == apiv1.Phase_PHASE_DONE, "move %d was aborted: %s", m.Id, m.AbortReason)
		}
	})
}

func TestManyLateGroupsArePolledInTurn(t *testing.T) {
	const groups = 25
	scenario(t, calm(groups, 1), func(s *simulation) {
		services := s.deploy(groups)
		callAll := func() {
			for _, callee := range services[1:] {
				s.ask(services[0], relay(callee, 1))
			}
		}
		callAll()
		s.awaitCalls()
		var mends []func()
		for id := grid.GroupID(1); id < groups; id++ {
			mends = append(mends, s.cutLinks(0, id))
		}
		callAll()
		s.pass(time.Second)
		polls := map[grid.GroupID]int{}
		s.tapStreams(func(from, to grid.GroupID, h stream.Header) {
			if from == 0 && h.Poll {
				polls[to]++
			}
		})
		s.pass(3 * time.Second) // 60 ticks, of 8 polls
		for id := grid.GroupID(1); id < groups; id++ {
			s.expect(polls[id] >= 19 && polls[id] <= 21, "the groups were polled so often: %v", polls)
		}
		for _, mend := range mends {
			mend()
		}
	})
}
