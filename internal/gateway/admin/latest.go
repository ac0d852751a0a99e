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
	noLoad      = 0.03             // of a group's time
	avoidFor    = 10 * time.Minute // a group to which a move of the autopilot's has failed
)

// landscapeAfterMoves is landscapeSince, corrected for the latest moves. Just after one, that takes up to a second.
// A move that ends meanwhile shows in no reading, so it then measures once more. A group that is still taking services is avoided.
func (s *Server) landscapeAfterMoves(ctx context.Context, seen looks, earlier map[uint32]*control.Load, ofInterest func(group uint32) bool) (*landscape, error) {
	measured, err := s.latestMoves(ctx)
	if err != nil {
		return nil, err
	}
	for again := false; ; again = true {
		fresh := s.freshLoads(ctx, measured, seen)
		land, err := s.landscapeSince(ctx, earlier, ofInterest)
		if err != nil {
			return nil, err
		}
		latest, err := s.latestMoves(ctx)
		if err != nil {
			return nil, err
		}
		latest.correct(land.grid, fresh)
		missed := false
		for i, g := range land.grid {
			if latest.lastArrival(g.ID).GetSequence() > measured.lastArrival(g.ID).GetSequence() {
				land.grid[i].Avoided, missed = true, true
			}
		}
		if measured = latest; again || !missed {
			return land, nil
		}
	}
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

// sinceArrival returns how long ago a group last took a service, and whether its average has yet to show that.
func (l latestMoves) sinceArrival(group uint32) (age time.Duration, lags bool) {
	if m := l.lastArrival(group); m != nil {
		return l.age(m), l.age(m) < averagesLag
	}
	return 0, false
}

func (l latestMoves) lastArrival(group uint32) *apiv1.Move {
	for _, m := range slices.Backward(l.moves) {
		if m.Destination == group && m.Receipt != nil {
			return m
		}
	}
	return nil
}

// correct gives such a group its fresh load, if that is higher. And it has plans avoid a destination that may fail again.
func (l latestMoves) correct(g balance.Grid, fresh map[uint32]float64) {
	for i := range g {
		if _, lags := l.sinceArrival(g[i].ID); lags {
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
func (s *Server) freshLoads(ctx context.Context, latest latestMoves, seen looks) map[uint32]float64 {
	groups, _ := s.knownGroups(ctx)
	fresh := map[uint32]float64{}
	for i, busy := range inParallel(groups, func(g *apiv1.Group) (busy float64) {
		if age, lags := latest.sinceArrival(g.Group); lags {
			busy = s.busyAfter(ctx, g.Group, time.Now().Add(-age), seen[g.Group])
		}
		return busy
	}) {
		fresh[groups[i].Group] = busy
	}
	return fresh
}

// A look is a reading of a group's load.
type look struct {
	at   time.Time
	load *control.Load
}

// looks are the autopilot's of the last second, by group and in order.
type looks map[uint32][]look

func (ls looks) add(group uint32, load *control.Load) {
	kept := append(ls[group], look{time.Now(), load})
	for len(kept) > 2 && time.Since(kept[1].at) >= freshLook {
		kept = kept[1:]
	}
	ls[group] = kept
}

func (ls looks) last(group uint32) *control.Load {
	if kept := ls[group]; len(kept) > 0 {
		return kept[len(kept)-1].load
	}
	return nil
}

// busyAfter measures a group over a second that begins after an arrival. An overload waits for the autopilot, so that counts
// the time for which it has watched already, and waits for no more if the arrival has brought no load.
func (s *Server) busyAfter(ctx context.Context, group uint32, arrival time.Time, seen []look) float64 {
	read := func() *control.Load { return s.load(ctx, group, new(control.LoadQuestion), glanceTimeout) }
	var first look
	if i := slices.IndexFunc(seen, func(l look) bool { return l.at.After(arrival) }); i >= 0 {
		first = seen[i]
	} else {
		first = look{time.Now(), read()}
	}
	if len(seen) > 0 {
		process.Sleep(ctx, lookEvery-time.Since(first.at))
		now := read()
		if busy, ok := busySince(first.load, now); ok && busy <= now.Busy+noLoad {
			return busy
		}
	}
	process.Sleep(ctx, freshLook-time.Since(first.at))
	busy, _ := busySince(first.load, read())
	return busy
}
