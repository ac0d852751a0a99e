//go:build slow

package upgrade

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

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
	order("first", 2, 0)        // it waits for the module to be compiled there
	order(l.addresses[1], 1, 1) // it copies for ever
	caught := map[apiv1.Phase]uint64{}
	l.waitUntil("moves are queued, copying, following, frozen and committed", func() bool {
		l.cutGroupsApart(2)
		for _, address := range l.addresses {
			order(address, 1-l.where(address).Group, 0)
			time.Sleep(rand.N(10 * time.Millisecond)) // so that they are not in step
		}
		l.cutGroupsApart(0, 1, 2, grid.Registry)
		clear(caught)
		for _, move := range ask(l.oldGrid, l.api.ListMoves, &apiv1.ListMovesRequest{Active: true}).Moves {
			caught[move.Phase] = move.Id
		}
		return len(caught) == int(apiv1.Phase_PHASE_COMMITTED)
	})
	return slices.Collect(maps.Values(caught))
}

// cutGroupsApart cuts every replica off from these groups, except for its own.
func (g *oldGrid) cutGroupsApart(groups ...grid.GroupID) {
	for _, n := range g.local.Nodes() {
		others := slices.DeleteFunc(slices.Clone(groups), func(id grid.GroupID) bool { return id == n.ID.Group })
		if n.ID.Group != grid.Gateways && len(others) > 0 {
			g.must(n.Cut(others...))
		}
	}
}

func (g *oldGrid) move(id uint64) *apiv1.Move {
	return ask(g, g.api.ListMoves, &apiv1.ListMovesRequest{Ids: []uint64{id}}).Moves[0]
}

// finish checks that each move has ended with its service in the right place, and that the service can move again.
func (l *ledgers) finish(ids []uint64) {
	for _, id := range ids {
		l.waitUntil(fmt.Sprintf("move %d has ended", id), func() bool { return l.move(id).Phase >= apiv1.Phase_PHASE_DONE })
		move := l.move(id)
		for _, afresh := range ask(l.oldGrid, l.api.ListMoves, &apiv1.ListMovesRequest{Active: true}).Moves {
			// The rollout orders again what it has aborted, also the move that copies for ever.
			if move.Phase == apiv1.Phase_PHASE_ABORTED && afresh.Address == move.Address && afresh.Destination == move.Destination {
				l.run(l.present, "cancel %d", afresh.Id)
				l.waitUntil("the new move has ended", func() bool { return l.move(afresh.Id).Phase >= apiv1.Phase_PHASE_DONE })
				move = l.move(afresh.Id)
			}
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
