//go:build slow

package upgrade

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
)

// holdMovesInEachPhase keeps ledgers moving between groups 0 and 1, and cuts all groups apart, until that has caught a move in
// each phase. The cuts stay until the nodes are restarted, so calls between the groups pile up too. Group 2 must have no module.
func (l *ledgers) holdMovesInEachPhase() (ids []uint64) {
	order := func(address string, to uint32, rate int64) []*apiv1.Move { // a service that is moving is refused
		return ask(l.oldGrid, l.api.Order, &apiv1.OrderRequest{Moves: []*apiv1.Placement{{Address: address, Group: to}}, BytesPerSecond: rate}).Moves
	}
	l.cutGroupsApart(2)
	endless := order(l.addresses[1], 1, 1)[0].Id
	caught := map[apiv1.Phase]uint64{}
	l.waitUntil("moves are queued, copying, following, frozen and committed", func() bool {
		l.cutGroupsApart(2)
		order("first", 2, 0) // it waits for the module to be compiled there, until that group's silence aborts it
		l.orderAllAcross()
		l.cutGroupsApart(0, 1, 2, grid.Registry)
		clear(caught)
		for _, move := range ask(l.oldGrid, l.api.ListMoves, &apiv1.ListMovesRequest{Active: true}).Moves {
			caught[move.Phase] = move.Id
		}
		return len(caught) == int(apiv1.Phase_PHASE_COMMITTED)
	})
	if ids = slices.Collect(maps.Values(caught)); !slices.Contains(ids, endless) {
		ids = append(ids, endless)
	}
	return ids
}

// orderAllAcross orders each ledger to the other group. No order waits for another, so that the moves overlap on a slow machine too.
func (l *ledgers) orderAllAcross() {
	var across []*apiv1.Placement
	for _, address := range l.addresses {
		across = append(across, &apiv1.Placement{Address: address, Group: 1 - l.where(address).Group})
	}
	var orders errgroup.Group
	gap := time.Millisecond << rand.N(5) // so that they are not in step
	for _, placement := range across {
		orders.Go(func() error {
			_, err := l.api.Order(l.Context(), connect.NewRequest(&apiv1.OrderRequest{Moves: []*apiv1.Placement{placement}}))
			return err
		})
		time.Sleep(gap)
	}
	l.must(orders.Wait())
}

// cutGroupsApart cuts every replica off from these groups, except for its own. It cuts all at once: each cut
// waits for the disk, and most moves would end meanwhile.
func (g *oldGrid) cutGroupsApart(groups ...grid.GroupID) {
	var cuts errgroup.Group
	for _, n := range g.local.Nodes() {
		others := slices.DeleteFunc(slices.Clone(groups), func(id grid.GroupID) bool { return id == n.ID.Group })
		if n.ID.Group != grid.Gateways && len(others) > 0 {
			cuts.Go(func() error { return n.Cut(others...) })
		}
	}
	g.must(cuts.Wait())
}

func (g *oldGrid) move(id uint64) *apiv1.Move {
	return ask(g, g.api.ListMoves, &apiv1.ListMovesRequest{Ids: []uint64{id}}).Moves[0]
}

// finish checks that each move has ended with its service in the right place, and that the service can move again.
func (l *ledgers) finish(ids []uint64) {
	for _, id := range ids {
		move := l.letEnd(id)
		for aborts := 1; strings.Contains(move.AbortReason, "switch to another build"); aborts++ {
			if aborts > l.rollouts {
				l.Fatalf("%d rollouts have aborted this move %d times: %v", l.rollouts, aborts, move)
			}
			move = l.letEnd(l.orderedAgain(move))
		}
		here, there := move.Destination, move.Source
		if move.Phase == apiv1.Phase_PHASE_ABORTED {
			here, there = there, here
		}
		if group := l.where(move.Address).Group; group != here {
			l.Errorf("%s is on group %d after this move: %v", move.Address, group, move)
		}
		l.run(l.present, "move %s --to %d", move.Address, there)
	}
}

// letEnd waits for a move to end. It speeds up the one that would copy for ever.
func (g *oldGrid) letEnd(id uint64) *apiv1.Move {
	if g.move(id).RateLimit != 0 {
		ask(g, g.api.Steer, &apiv1.SteerRequest{Ids: []uint64{id}, BytesPerSecond: new(int64(100 << 20))})
	}
	g.waitUntil(fmt.Sprintf("move %d has ended", id), func() bool { return g.move(id).Phase >= apiv1.Phase_PHASE_DONE })
	move := g.move(id)
	g.Logf("move %d of %s: %v %s", id, move.Address, move.Phase, move.AbortReason)
	return move
}

// orderedAgain returns the move that a rollout has put in the place of one that it aborted. That may have ended too.
func (g *oldGrid) orderedAgain(aborted *apiv1.Move) uint64 {
	for _, move := range ask(g, g.api.ListMoves, &apiv1.ListMovesRequest{ChangedSince: new(uint64)}).Moves {
		if move.Id > aborted.Id && move.Address == aborted.Address && move.Destination == aborted.Destination {
			return move.Id
		}
	}
	g.Fatalf("this move was not ordered again: %v", aborted)
	return 0
}
