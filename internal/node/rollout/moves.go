package rollout

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/upgrade"
)

// movesTimeout is how long moves get to finish, before those that are not committed are aborted.
const movesTimeout = 20 * time.Second

// A debt says that a rollout may have aborted moves, and owes them a new order. It is in the Rollout's DebtFile before the registry is
// asked to abort any, and stays until all have been ordered again, by whichever run. The registry can't keep it: it runs the earlier build.
type debt struct {
	Since  uint64          `json:"since"`  // the registry's sequence
	Paused map[uint64]bool `json:"paused"` // a move that has ended no longer says so
}

func (r *Rollout) readDebt() (*debt, error) {
	d := &debt{Paused: map[uint64]bool{}}
	if err := topology.ReadJSON(r.DebtFile, d); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("reading which moves an earlier rollout has aborted (to do without that, delete the file): %w", err)
	}
	return d, nil
}

// incurDebt comes before each request that may abort moves.
func (r *Rollout) incurDebt(ctx context.Context) error {
	active, err := retry(ctx, r, r.API.ListMoves, &apiv1.ListMovesRequest{Active: true})
	if err != nil {
		return fmt.Errorf("listing the moves: %w", err)
	}
	d, err := r.readDebt()
	if err != nil {
		return err
	} else if d == nil {
		d = &debt{Since: active.Sequence, Paused: map[uint64]bool{}}
	}
	for _, m := range active.Moves {
		d.Paused[m.Id] = m.Paused
	}
	return topology.WriteJSON(r.DebtFile, d)
}

// prepare returns the order with its id and its signature, once no move is under way.
func (r *Rollout) prepare(ctx context.Context, order *upgrade.Order) (*upgrade.Order, error) {
	request := &apiv1.RolloutRequest{Step: &apiv1.RolloutRequest_Prepare{Prepare: control.Append(nil, order)}}
	if err := r.incurDebt(ctx); err != nil { // staged moves are aborted at once
		return nil, err
	}
	for noted, first := time.Now(), true; ; first = false {
		view, err := r.ask(ctx, request)
		switch moves := view.GetRegistry().GetMoves(); {
		case err != nil:
			return nil, fmt.Errorf("waiting until no move is under way: %w", err)
		case moves == 0:
			if err := r.settleDebt(ctx); err != nil { // the registry holds the new moves until the switch
				return nil, err
			}
			order = orderIn(view)
			order.Signature, err = r.Sign(order.Signed())
			return order, err
		case first:
			r.Note("Moves under way: %d. They get %v to finish.", moves, movesTimeout)
		case time.Since(noted) > movesTimeout:
			if err := r.checkCommitted(ctx); err != nil {
				return nil, err
			}
			if err := r.incurDebt(ctx); err != nil {
				return nil, err
			}
			request.AbortMoves, noted = true, time.Now()
		}
		process.Sleep(ctx, poll)
	}
}

// checkCommitted names a move that can't be aborted, and so is waited for. It fails if one goes to a group that has been down throughout the run.
func (r *Rollout) checkCommitted(ctx context.Context) error {
	view, err := r.ask(ctx, new(apiv1.RolloutRequest))
	if err != nil {
		return fmt.Errorf("asking which groups are down: %w", err)
	}
	active, err := retry(ctx, r, r.API.ListMoves, &apiv1.ListMovesRequest{Active: true})
	if err != nil {
		return fmt.Errorf("listing the moves: %w", err)
	}
	r.noteAlive(view.Nodes)
	committed := slices.DeleteFunc(active.Moves, func(m *apiv1.Move) bool { return m.Phase != apiv1.Phase_PHASE_COMMITTED })
	for _, m := range committed {
		if !r.alive[fmt.Sprint(m.Destination)] {
			return fmt.Errorf("move %d of %s is committed, and can't end while group %d is down: bring that back, and run the command again", m.Id, m.Address, m.Destination)
		}
	}
	if len(committed) > 0 {
		r.Note("Waiting for committed moves: %d, such as move %d of %s to group %d.", len(committed), committed[0].Id, committed[0].Address, committed[0].Destination)
	}
	return nil
}

// HasAborted reports whether it was a rollout that aborted a move.
func HasAborted(m *apiv1.Move) bool {
	return strings.Contains(m.AbortReason, "switch to another build")
}

// settleDebt orders again each move that a rollout has aborted, unless it was paused, or its service has a later one. So it may be repeated.
func (r *Rollout) settleDebt(ctx context.Context) error {
	d, err := r.readDebt()
	if d == nil {
		return err
	}
	changed, err := retry(ctx, r, r.API.ListMoves, &apiv1.ListMovesRequest{ChangedSince: &d.Since})
	if err != nil {
		return fmt.Errorf("listing the moves that were aborted: %w", err)
	}
	latest := map[string]uint64{}
	for _, m := range changed.Moves {
		latest[m.Address] = max(latest[m.Address], m.Id)
	}
	for _, m := range changed.Moves {
		if !HasAborted(m) || m.Staged && m.ByAutopilot || m.Id < latest[m.Address] {
			continue
		}
		fate := "it was paused, so order it again when you want it"
		if !d.Paused[m.Id] {
			again, err := retry(ctx, r, r.API.Order, &apiv1.OrderRequest{
				Key: rand.Text(), Moves: []*apiv1.Placement{{Address: m.Address, Group: m.Destination}}, BytesPerSecond: m.RateLimit, Stage: m.Staged,
			})
			switch {
			case mayHaveHappened(err) || err != nil && ctx.Err() != nil:
				return fmt.Errorf("ordering move %d of %s again: %w", m.Id, m.Address, err)
			case err != nil:
				fate = fmt.Sprintf("it could not be ordered again (%v)", err)
			case len(again.Refusals) == 0:
				fate = fmt.Sprintf("it starts afresh, as order %d", again.Order)
			default:
				fate = fmt.Sprintf("it could not be ordered again (%s)", again.Refusals[0].Reason)
			}
		}
		r.Note("Move %d of %s to group %d was aborted: %s.", m.Id, m.Address, m.Destination, fate)
	}
	return topology.RemoveFile(r.DebtFile)
}
