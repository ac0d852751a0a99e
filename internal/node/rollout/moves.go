package rollout

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/upgrade"
)

// movesTimeout is how long moves get to finish, before those that are not committed are aborted.
const movesTimeout = 20 * time.Second

// prepare returns the order with its id and its signature, once no move is under way.
func (r *Rollout) prepare(ctx context.Context, order *upgrade.Order) (*upgrade.Order, error) {
	request := &apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Prepare{Prepare: control.Append(nil, order)}}
	before, err := retry(ctx, r, r.API.ListMoves, &apiv1.ListMovesRequest{Active: true}) // staged moves are aborted at once
	if err != nil {
		return nil, fmt.Errorf("listing the moves: %w", err)
	}
	for began, first := time.Now(), true; ; first = false {
		view, err := r.ask(ctx, request)
		switch moves := view.GetRegistry().GetMoves(); {
		case err != nil:
			return nil, fmt.Errorf("waiting until no move is under way: %w", err)
		case moves == 0:
			if request.AbortMoves || slices.ContainsFunc(before.Moves, (*apiv1.Move).GetStaged) {
				r.requeue(ctx, before)
			}
			order = orderIn(view)
			order.Signature, err = r.Sign(order.Signed())
			return order, err
		case first:
			r.Note("Moves under way: %d. They get %v to finish.", moves, movesTimeout)
		case !request.AbortMoves && time.Since(began) > movesTimeout:
			now, err := retry(ctx, r, r.API.ListMoves, &apiv1.ListMovesRequest{Active: true})
			if err != nil {
				return nil, err
			}
			before.Moves, request.AbortMoves = append(before.Moves, now.Moves...), true
		}
		process.Sleep(ctx, poll)
	}
}

// requeue orders again the moves that the rollout has aborted since a listing, unless they were paused. The registry holds them
// until the switch, so they are not lost with this command. It only reports a failure, which is no reason to keep the old program.
func (r *Rollout) requeue(ctx context.Context, before *apiv1.ListMovesResponse) {
	changed, err := retry(ctx, r, r.API.ListMoves, &apiv1.ListMovesRequest{ChangedSince: &before.Sequence})
	if err != nil {
		r.Note(`Some moves were aborted, and are not ordered again (%v): "meridian moves" lists them.`, err)
	}
	paused := map[uint64]bool{} // a move that has ended no longer says so
	for _, m := range before.Moves {
		paused[m.Id] = m.Paused
	}
	for _, m := range changed.GetMoves() {
		if !strings.Contains(m.AbortReason, "switch to another build") || m.Staged && m.ByAutopilot {
			continue
		}
		fate := "it was paused, so order it again when you want it"
		if !paused[m.Id] {
			fate = r.orderAgain(ctx, m)
		}
		r.Note("Move %d of %s to group %d was aborted: %s.", m.Id, m.Address, m.Destination, fate)
	}
}

// orderAgain returns what has come of that, in words.
func (r *Rollout) orderAgain(ctx context.Context, m *apiv1.Move) string {
	again, err := retry(ctx, r, r.API.Order, &apiv1.OrderRequest{
		Key: rand.Text(), Moves: []*apiv1.Placement{{Address: m.Address, Group: m.Destination}}, BytesPerSecond: m.RateLimit, Stage: m.Staged,
	})
	switch {
	case err != nil:
		return fmt.Sprintf("it could not be ordered again (%v)", err)
	case len(again.Refusals) > 0:
		return fmt.Sprintf("it could not be ordered again (%s)", again.Refusals[0].Reason)
	}
	return fmt.Sprintf("it starts afresh after the switch, as order %d", again.Order)
}
