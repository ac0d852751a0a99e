package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// Abandon makes calls to the service, each of which ends some replies. They are numbered in a session that the request's key
// names, so a resend finds the outcomes of those that have run, and ends no more than the first request would have.
func (s *Server) Abandon(ctx context.Context, r *connect.Request[apiv1.AbandonRequest]) (*connect.Response[apiv1.AbandonResponse], error) {
	address, order := r.Msg.Address, grid.Abandon{OlderThan: r.Msg.OlderThan.AsDuration()}
	if r.Msg.OlderThan == nil || order.OlderThan < 0 {
		return nil, invalid("name the least age of the replies to abandon, which is 0 or more")
	}
	if _, err := s.locate(ctx, address, ^uint32(0)); err != nil {
		return nil, err
	}
	s.noteOnce(ctx, "abandon", fmt.Sprintf("%s, older than %v", address, order.OlderThan)) // first, since they may end though nobody is left to hear of it
	key, _ := ctx.Value(requestKey{}).(string)
	session := fmt.Sprintf("%s/%d/%s", grid.MethodAbandon, order.OlderThan, cmp.Or(key, rand.Text()))
	var ended, selected uint64
	for number := uint64(1); ; number++ {
		o, err := s.callIn(ctx, session, number, address, grid.MethodAbandon, order.Encode())
		switch {
		case err != nil:
			return nil, err
		case o.Code == outcome.Rejected && ended == 0:
			return nil, errorf(connect.CodeFailedPrecondition, "%s", o.Body)
		case o.Code != outcome.Replied:
			return nil, unanswered(o)
		}
		step, err := grid.DecodeAbandoned(o.Body)
		if err != nil {
			return nil, unavailable("the service's answer can't be read: %v", err)
		}
		if number == 1 { // a busy service could keep this going with new ones
			selected = step.Ended + step.Left
		}
		if ended += step.Ended; step.Left == 0 || ended >= selected {
			return connect.NewResponse(&apiv1.AbandonResponse{Abandoned: ended}), nil
		}
	}
}

// OverdueServices returns those in a status that the request may see.
func (s *Server) OverdueServices(ctx context.Context, status *apiv1.StatusResponse) (visible []*apiv1.OverdueService) {
	c := s.censor(ctx)
	for _, g := range status.GetGroups() {
		visible = append(visible, c.overdue(slices.Clone(g.Load.GetOverdueServices()))...)
	}
	return visible
}

func (c censor) overdue(services []*apiv1.OverdueService) []*apiv1.OverdueService {
	return slices.DeleteFunc(services, func(s *apiv1.OverdueService) bool { return c.hides(s.Address) })
}
