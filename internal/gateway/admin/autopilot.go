package admin

import (
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/autopilot"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/statemachine/registry/request"
)

// lookWhileOff is how often a gateway asks whether the autopilot has been turned on.
const lookWhileOff = time.Second

// GetAutopilot describes the autopilot.
func (s *Server) GetAutopilot(ctx context.Context, _ *connect.Request[apiv1.GetAutopilotRequest]) (*connect.Response[apiv1.Autopilot], error) {
	survey, err := s.survey(ctx, false, queryTimeout)
	return respond(survey.GetAutopilot(), err)
}

// SetAutopilot changes its settings.
func (s *Server) SetAutopilot(ctx context.Context, r *connect.Request[apiv1.SetAutopilotRequest]) (*connect.Response[apiv1.Autopilot], error) {
	return command[apiv1.Autopilot](ctx, s, &request.Command{Kind: &request.Command_SetAutopilot{SetAutopilot: r.Msg}})
}

// fly runs the autopilot, and spreads the leaders, until ctx ends.
func (s *Server) fly(ctx context.Context) {
	ctx = WithCaller(ctx, token.Claims{Subject: "autopilot"})
	var spreading sync.WaitGroup
	defer spreading.Wait()
	spreading.Go(func() {
		for spreader := autopilot.NewSpreader(s.source(ctx), s.cfg.Log); process.Sleep(ctx, autopilot.SpreadEvery); {
			spreader.Step()
		}
	})
	for process.Sleep(ctx, lookWhileOff) {
		for pilot := autopilot.New(s.source(ctx), s.cfg.Log); pilot.Step() && pilot.Listen(); {
		}
	}
}
