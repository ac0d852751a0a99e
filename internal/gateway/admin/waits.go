package admin

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
)

// Waits reads this gateway's own history.
func (s *Server) Waits(ctx context.Context, r *connect.Request[apiv1.WaitsRequest]) (*connect.Response[apiv1.WaitsResponse], error) {
	last := cmp.Or(r.Msg.Last.AsDuration(), time.Minute)
	if err := s.placeInstances(ctx, &r.Msg.Address); err != nil {
		return nil, err
	}
	if s.censor(ctx).hides(r.Msg.Address) {
		r.Msg.Address = "" // which no service has
	}
	spells, err := await(ctx, func(done func([]router.Spell, error)) {
		s.cfg.Router.Waits(r.Msg.Address, last, func(spells []router.Spell) { done(spells, nil) })
	})
	response := &apiv1.WaitsResponse{Length: durationpb.New(router.SpellLength)}
	now := s.cfg.Router.Now()
	for _, spell := range spells {
		response.Spells = append(response.Spells, &apiv1.Spell{
			At: timestamppb.New(now.Add(-spell.Age)), Calls: uint32(spell.Calls), Longest: durationpb.New(spell.Longest),
		})
	}
	return respond(response, err)
}
