package registry

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/upgrade"
)

// The registry decides on a rollout, so that there is one at a time, and none while a move is under way: the replicas at a
// move's two ends copy from each other, which builds of different formats can't. Package upgrade carries the order out.
//
// From prepare until the registry's own halt entry no move starts. Those that are ordered meanwhile stay queued, and staged copies are dropped.

func (r *Registry) rollout(c *request.Command, step *request.RolloutStep) (*request.RolloutState, error) {
	err := invalid("the registry doesn't know this step of a rollout")
	switch kind := step.GetKind().(type) {
	case *request.RolloutStep_Prepare:
		err = r.prepareRollout(c, kind.Prepare, step.AbortMoves)
	case *request.RolloutStep_Withdraw:
		err = r.withdrawRollout(c, kind.Withdraw)
	case *request.RolloutStep_Order:
		err = r.orderRollout(c, kind.Order)
	}
	if err == nil {
		r.state.Rollout.AsOf = max(r.state.Rollout.AsOf, c.AsOf)
	}
	return r.rolloutState(), err
}

func (r *Registry) prepareRollout(c *request.Command, wanted *upgrade.Order, abortMoves bool) error {
	if err := wanted.Check(); err != nil {
		return invalid("%v", err)
	}
	last := r.state.Rollout
	order := &upgrade.Order{Id: last.GetOrder().GetId(), Program: wanted.Program, From: wanted.From, To: wanted.To, Extra: wanted.Extra}
	switch overtaken := checkAsOf(c, last.GetAsOf(), "the grid's rollout"); {
	case last.GetHoldsMoves() && bytes.Equal(order.Signed(), last.Order.Signed()):
	case last.GetHoldsMoves() && last.Ordered:
		return conflict("the rollout of program %x has been ordered, and must finish first", last.Order.Program)
	case overtaken != nil: // or it would hold the moves, with nobody left to withdraw it
		return overtaken
	default:
		order.Id++
		r.state.Rollout = &request.RolloutState{Order: order, HoldsMoves: true, AsOf: last.GetAsOf()}
		r.audit(c, 0, "prepare-rollout", "%d: program %x", order.Id, order.Program)
	}
	for _, m := range r.moves.Active() {
		if (abortMoves || m.View.Staged) && moves.Undecided(m) && m.View.Phase > apiv1.Phase_PHASE_QUEUED {
			r.moves.Abort(m, "the grid was about to switch to another build: order the move again")
		}
	}
	return nil
}

func (r *Registry) withdrawRollout(c *request.Command, id uint64) error {
	switch s := r.state.Rollout; {
	case s == nil || id != s.Order.Id:
		return notFound("rollout %d is not the one that is being prepared", id)
	case s.Ordered:
		return conflict("rollout %d has been ordered, and can no longer be withdrawn", id)
	case s.HoldsMoves:
		s.HoldsMoves = false
		r.audit(c, 0, "withdraw-rollout", "%d", id)
	}
	return nil
}

func (r *Registry) orderRollout(c *request.Command, signed *upgrade.Order) error {
	if err := signed.Check(); err != nil {
		return invalid("%v", err)
	}
	s, moves := r.state.Rollout, r.rolloutState().Moves
	switch {
	case s == nil || !bytes.Equal(signed.Signed(), s.Order.Signed()) || !s.Ordered && !s.HoldsMoves:
		return conflict("rollout %d is not prepared, or has been withdrawn or replaced: begin it again", signed.Id)
	case s.Ordered:
	case moves > 0:
		return conflict("%d moves are still under way", moves)
	default:
		s.Order.Signature, s.Ordered, s.HoldsMoves = signed.Signature, true, signed.ChangesFormats()
		r.audit(c, 0, "order-rollout", "%d: program %x", signed.Id, signed.Program)
	}
	return nil
}

func (r *Registry) rolloutState() *request.RolloutState {
	s := new(request.RolloutState)
	proto.Merge(s, r.state.Rollout)
	for _, m := range r.moves.Active() {
		if m.View.Phase > apiv1.Phase_PHASE_QUEUED {
			s.Moves++
		}
	}
	return s
}

// Ordered returns the last rollout's order, which never changes again, or nil if that has not been given.
func (r *Registry) Ordered() *upgrade.Order {
	if !r.state.Rollout.GetOrdered() {
		return nil
	}
	return r.state.Rollout.Order
}

// Halt is told of the registry's halt entry. The next build reaches only groups that have switched too, so it may start moves.
func (r *Registry) Halt(order *upgrade.Order) {
	if s := r.state.Rollout; s != nil && s.Order.Id == order.Id {
		s.HoldsMoves = false
	}
}
