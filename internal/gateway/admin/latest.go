package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

const (
	averagesLag = 5 * time.Second // behind a move, by over 3% of its load
	freshLook   = time.Second
	avoidFor    = 10 * time.Minute // a group to which a move of the autopilot's has failed
)

// landscapeAfterMoves is landscapeSince, corrected for the latest moves. Just after one, that takes a second.
func (s *Server) landscapeAfterMoves(ctx context.Context, earlier map[uint32]*control.Load, ofInterest func(group uint32) bool) (*landscape, error) {
	latest, err := s.latestMoves(ctx)
	if err != nil {
		return nil, err
	}
	fresh := s.freshLoads(ctx, latest)
	land, err := s.landscapeSince(ctx, earlier, ofInterest)
	if err == nil {
		latest.correct(land.grid, fresh)
	}
	return land, err
}

// latestMoves are what a rebalancing must allow for.
type latestMoves struct {
	moves []*apiv1.Move // in the order of their changes. Some come twice
	at    time.Time
}

// latestMoves returns those that were ordered last, and those that have changed last.
func (s *Server) latestMoves(ctx context.Context) (latestMoves, error) {
	const entries, most = 256, 1000
	list := func(q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
		listed := new(apiv1.ListMovesResponse)
		_, err := s.query(ctx, &request.Query{Kind: &request.Query_Moves{Moves: q}}, listed, queryTimeout)
		return listed, err
	}
	ordered, err := list(new(apiv1.ListMovesRequest))
	if err != nil {
		return latestMoves{}, err
	}
	changed, err := list(&apiv1.ListMovesRequest{ChangedSince: new(max(ordered.Sequence, entries) - entries), Limit: most})
	moves := append(ordered.Moves, changed.Moves...)
	slices.SortStableFunc(moves, func(a, b *apiv1.Move) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return latestMoves{moves, s.cfg.Router.Now()}, err
}

func (l latestMoves) age(m *apiv1.Move) time.Duration {
	return l.at.Sub(m.Timeline[len(m.Timeline)-1].At.AsTime())
}

// justArrived reports whether a group's average has yet to show a service that it has taken.
func (l latestMoves) justArrived(group uint32) bool {
	return slices.ContainsFunc(l.moves, func(m *apiv1.Move) bool { return m.Destination == group && m.Receipt != nil && l.age(m) < averagesLag })
}

// correct gives such a group its fresh load, if that is higher. And it has plans avoid a destination that may fail again.
func (l latestMoves) correct(g balance.Grid, fresh map[uint32]float64) {
	for i := range g {
		if l.justArrived(g[i].ID) {
			g[i].Busy = max(g[i].Busy, fresh[g[i].ID])
		}
	}
	for _, m := range l.moves {
		switch to := g.Find(m.Destination); {
		case to == nil:
		case m.Receipt != nil:
			to.Avoided = false
		case m.Phase == apiv1.Phase_PHASE_ABORTED && m.ByAutopilot:
			to.Avoided = l.age(m) < avoidFor
		}
	}
}

// freshLoads measures the groups that have just taken a service.
func (s *Server) freshLoads(ctx context.Context, latest latestMoves) map[uint32]float64 {
	groups, _ := s.knownGroups(ctx)
	fresh := map[uint32]float64{}
	for i, busy := range inParallel(groups, func(g *apiv1.Group) (busy float64) {
		if latest.justArrived(g.Group) {
			earlier := s.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout)
			process.Sleep(ctx, freshLook)
			busy, _ = busySince(earlier, s.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout))
		}
		return busy
	}) {
		fresh[groups[i].Group] = busy
	}
	return fresh
}
