package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/workload"
)

// An orderer plays the operator.
type orderer struct {
	clock
	plan     *workload.Plan
	follower *follower
	prober   *prober
	say      func(format string, args ...any)

	due        map[uint64]time.Duration // by the registry's number for the order
	followUps  sync.WaitGroup
	refused    map[string]int // by reason
	notOrdered int
}

// run gives each order when it falls due. It returns after the last, and leaves cancels and probes to
// be seen to until later ends.
func (o *orderer) run(ctx, later context.Context) error {
	for _, order := range o.plan.Orders() {
		if !o.sleep(ctx, order.At) {
			return ctx.Err()
		}
		if err := o.give(ctx, later, order); err != nil {
			return fmt.Errorf("the order at %v: %w", order.At, err)
		}
	}
	return nil
}

func (o *orderer) give(ctx, later context.Context, order workload.Order) error {
	if len(o.due) > 0 {
		_ = o.follower.poll(ctx, 0) // without the registry, the latest news will have to do
	}
	moves, _ := o.follower.list()
	choices, lacking := o.plan.Choose(order, placementAfter(o.plan, moves))
	if o.notOrdered += lacking; len(choices) == 0 {
		o.say("the order at %v finds no service to move", order.At)
		return nil
	}
	probes := o.prober.cover(order.At, choices)
	answerCtx, cancel := context.WithDeadline(ctx, o.start.Add(o.plan.Duration.D()+waitLimit))
	defer cancel()
	response, err := insist(answerCtx, attemptTime, o.follower.api.Order, requestFor(o.plan, choices))
	if err != nil {
		return err
	}
	o.follower.learn(response.Moves, 0)
	o.due[response.Order] = order.At
	for _, refusal := range response.Refusals {
		o.refused[refusal.Reason]++
	}
	o.say("ordered %d moves: %d accepted, %d refused", len(choices), len(response.Moves), len(response.Refusals))
	o.followUps.Go(func() { o.releaseProbes(later, probes, response.Moves) })
	for after, ids := range o.cancels(choices, response.Moves) {
		o.followUps.Go(func() { o.cancel(later, order.At+after, ids) })
	}
	return nil
}

func requestFor(plan *workload.Plan, choices []workload.Choice) *apiv1.OrderRequest {
	request := &apiv1.OrderRequest{Key: "bench-" + rand.Text()}
	for i := 0; i < len(choices); i++ {
		address := plan.Services[choices[i].Service].Address
		if choices[i].Swap {
			i++
			request.Swaps = append(request.Swaps, &apiv1.Swap{A: address, B: plan.Services[choices[i].Service].Address})
		} else {
			request.Moves = append(request.Moves, &apiv1.Placement{Address: address, Group: uint32(choices[i].To)})
		}
	}
	return request
}

// cancels lists the moves that are to be cancelled, by how long after the order.
func (o *orderer) cancels(choices []workload.Choice, moves []*apiv1.Move) map[time.Duration][]uint64 {
	accepted, cancels := map[string]uint64{}, map[time.Duration][]uint64{}
	for _, m := range moves {
		accepted[m.Address] = m.Id
	}
	for _, c := range choices {
		if id, ok := accepted[o.plan.Services[c.Service].Address]; ok && c.CancelAfter != nil {
			cancels[c.CancelAfter.D()] = append(cancels[c.CancelAfter.D()], id)
		}
	}
	return cancels
}

func (o *orderer) cancel(ctx context.Context, at time.Duration, ids []uint64) {
	if !o.sleep(ctx, at) {
		return
	}
	if response, err := insist(ctx, attemptTime, o.follower.api.Cancel, &apiv1.CancelRequest{Ids: ids}); err == nil {
		o.say("cancelled %d of %d moves", len(response.Moves), len(ids))
	} else if ctx.Err() == nil {
		o.say("could not cancel %d moves: %v", len(ids), err)
	}
}

// releaseProbes releases each probe as soon as the end of its move is known.
func (o *orderer) releaseProbes(ctx context.Context, probes map[string]*probing, accepted []*apiv1.Move) {
	byMove, refused := map[uint64]*probing{}, maps.Clone(probes)
	for _, m := range accepted {
		if probe := probes[m.Address]; probe != nil {
			byMove[m.Id] = probe
			delete(refused, m.Address)
		}
	}
	for _, probe := range refused {
		o.prober.release(probe, 0)
	}
	o.follower.await(ctx, func(moves []*apiv1.Move) bool {
		for _, m := range moves {
			if at, ok := ended(m); ok && byMove[m.Id] != nil {
				o.prober.release(byMove[m.Id], at.Sub(o.start)+afterMove)
				delete(byMove, m.Id)
			}
		}
		return len(byMove) == 0
	})
}

// stage has each service's first move copied, so that its order only finishes it.
func (g *Generator) stage(ctx context.Context) error {
	choices := g.Plan.FirstMoves()
	if len(choices) == 0 {
		return nil
	}
	g.Say("staging %d moves", len(choices))
	request := requestFor(g.Plan, choices)
	request.Stage = true
	answerCtx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	response, err := insist(answerCtx, attemptTime, g.follower.api.Order, request)
	if err != nil {
		return fmt.Errorf("staging: %w", err)
	}
	if len(response.Refusals) > 0 {
		return fmt.Errorf("staging %s: %s", response.Refusals[0].Address, response.Refusals[0].Reason)
	}
	g.follower.learn(response.Moves, 0)
	g.follower.finish(ctx)
	for _, m := range g.follower.staged() {
		if !m.Ready {
			return fmt.Errorf("staging %s: its move is %s (%s)", m.Address, m.Word(), m.AbortReason+m.WaitingFor)
		}
	}
	return nil
}

// placementAfter returns where the given moves have left the services.
func placementAfter(plan *workload.Plan, moves []*apiv1.Move) workload.Placement {
	placement := plan.Placement()
	for _, m := range moves {
		if s, ok := plan.Find(m.Address); ok && committed(m) {
			placement.Owner[s], placement.Previous[s] = int(m.Destination), int(m.Source)
		}
	}
	return placement
}
