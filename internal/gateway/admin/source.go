package admin

import (
	"context"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/landscape"
	"meridian/internal/gateway/router"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// A source is the grid as the packages landscape and autopilot reach it, on behalf of one caller.
type source struct {
	s     *Server
	ctx   context.Context
	began time.Time
}

func (s *Server) source(ctx context.Context) source { return source{s, ctx, time.Now()} }

func (s *Server) reader(ctx context.Context) landscape.Reader {
	return landscape.Reader{Source: s.source(ctx), Scoped: scopeOf(ctx) != nil}
}

func (c source) Now() time.Time             { return c.s.cfg.Router.Now() }
func (c source) Elapsed() time.Duration     { return time.Since(c.began) }
func (c source) Sleep(d time.Duration) bool { return process.Sleep(c.ctx, d) }

func (c source) Survey(services bool) (*request.Survey, error) {
	if services {
		return c.s.survey(c.ctx, true, queryTimeout)
	}
	return c.s.survey(c.ctx, false, lookWhileOff)
}

func (c source) Moves(q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	listed := new(apiv1.ListMovesResponse)
	_, err := c.s.query(c.ctx, &request.Query{Kind: &request.Query_Moves{Moves: q}}, listed, queryTimeout)
	return listed, err
}

func (c source) Loads(asks []landscape.Ask) []*control.Load {
	return inParallel(asks, func(a landscape.Ask) *control.Load {
		return c.s.load(c.ctx, a.Group, &control.LoadQuestion{All: a.Services}, a.Timeout)
	})
}

func (c source) Held() landscape.Held {
	r := c.s.cfg.Router
	return landscape.Held{Backlogs: c.s.backlogs(c.ctx), Overloaded: r.Overloaded(), Gateways: r.Gateways()}
}

func (c source) Order(o *request.Order) (*apiv1.OrderResponse, error) {
	response := new(apiv1.OrderResponse)
	return response, c.s.submit(c.ctx, &request.Command{Kind: &request.Command_Order{Order: o}}, response, commandTimeout)
}

func (c source) LongWaits() grid.GroupSet { return c.s.cfg.Router.LongWaits() }

func (c source) ExpectRelief(expected router.Relief) { c.s.cfg.Router.ExpectRelief(expected) }

func (c source) Leaders(groups []*apiv1.Group) []grid.Leadership {
	return inParallel(groups, func(g *apiv1.Group) grid.Leadership {
		leader, _ := await(c.ctx, func(done func(grid.Leadership, error)) {
			c.s.cfg.Router.Leader(grid.GroupID(g.Group), func(l grid.Leadership) { done(l, nil) })
		})
		return leader
	})
}

func (c source) Healths(groups []*apiv1.Group) [][]*control.Health {
	return inParallel(groups, func(g *apiv1.Group) []*control.Health {
		return inParallel(c.s.replicasOf(grid.GroupID(g.Group)), func(node grid.NodeID) *control.Health {
			report, _ := c.s.askNode(c.ctx, node, healthQuestion, glanceTimeout)
			return report.GetHealth()
		})
	})
}

func (c source) Machine(node grid.NodeID) string {
	if c.s.cfg.Machine == nil {
		return ""
	}
	return c.s.cfg.Machine(node)
}

// HandOver needs no answer: the next look at the leaders shows what has come of it.
func (c source) HandOver(group uint32, h *control.HandOver) {
	c.s.ask(c.ctx, grid.GroupID(group), &control.Question{Kind: &control.Question_HandOver{HandOver: h}}, glanceTimeout)
}
