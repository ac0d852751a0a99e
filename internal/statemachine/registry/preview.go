package registry

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

// An operator may look at a dry run for minutes before ordering it. The order can carry a digest of what was shown, which
// is checked in the entry that carries it out. No check by the client could do that, since the grid may change just after it.

func (r *Registry) dryRun(o *request.Order) (*apiv1.OrderResponse, error) {
	d, err := r.draft(nil, o)
	if err != nil {
		return nil, err
	}
	response := &apiv1.OrderResponse{Refusals: d.refusals, Sequence: r.env.Index, Preview: d.preview()}
	var dropped []*apiv1.Move
	for _, m := range d.moves {
		response.Moves = append(response.Moves, m.View)
		if r.moves.WhyDropped(m, len(d.moves)) != "" {
			dropped = append(dropped, r.moves.Of(m.Service).View)
		}
	}
	if len(dropped) > 0 {
		response.Forecast = &apiv1.Forecast{Warnings: []string{"this drops the staged copy of " + some(len(dropped), func(i int) string {
			return fmt.Sprintf("%s on group %d", dropped[i].Address, dropped[i].Destination)
		})}}
	}
	return response, nil
}

// preview is a digest of what the order would do, and is never 0. It leaves out the reasons of refusals, which have figures that change.
func (d *draft) preview() uint64 {
	shown := new(apiv1.OrderResponse)
	for _, m := range d.moves {
		staged, v := d.r.moves.Of(m.Service).GetView(), m.View
		pinned := d.r.services[m.Service-1].Pinned // a plan that was made before a pin would have left the service out
		shown.Moves = append(shown.Moves, &apiv1.Move{Id: staged.GetId(), Address: v.Address, Source: v.Source, Destination: v.Destination, Paused: pinned})
	}
	for _, refusal := range d.refusals {
		shown.Refusals = append(shown.Refusals, &apiv1.Refusal{Address: refusal.Address})
	}
	return fingerprint(shown) | 1
}

// checkPreview refuses an order that is no longer what its dry run showed. It may still have more refusals, for
// what no dry run knows: the sizes of copies to be staged, and later orders that have overtaken it.
func (d *draft) checkPreview() error {
	wanted := proto.CloneOf(d.order.Request)
	matches := func(stage bool) bool {
		wanted.Stage = stage
		dry, err := d.r.draft(nil, &request.Order{Request: wanted, BackOf: d.order.BackOf})
		if err != nil || dry.preview() != wanted.Preview {
			return false
		}
		for _, m := range d.moves {
			if !dry.named[m.View.Address] { // one of those refusals has made room for it
				return false
			}
		}
		return true
	}
	if matches(false) || d.order.Request.Stage && matches(true) {
		return nil
	}
	return conflict("the preview is outdated, so nothing was ordered")
}
