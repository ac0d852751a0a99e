package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

const (
	lookEvery    = 200 * time.Millisecond // while it is on
	lookWhileOff = time.Second
	prepareEvery = 3 * time.Second
	longestRetry = 2 * time.Second  // the pause doubles up to this while it can't relieve a group
	unstageAfter = 10 * time.Minute // that a copy has been needless
	// maxAutopilotMoves keeps one misjudged overload from spending the whole budget.
	maxAutopilotMoves = 250
)

// GetAutopilot describes the autopilot.
func (s *Server) GetAutopilot(ctx context.Context, _ *connect.Request[apiv1.GetAutopilotRequest]) (*connect.Response[apiv1.Autopilot], error) {
	survey, err := s.survey(ctx, false, queryTimeout)
	return respond(survey.GetAutopilot(), err)
}

// SetAutopilot changes its settings.
func (s *Server) SetAutopilot(ctx context.Context, r *connect.Request[apiv1.SetAutopilotRequest]) (*connect.Response[apiv1.Autopilot], error) {
	return command[apiv1.Autopilot](ctx, s, &request.Command{Kind: &request.Command_SetAutopilot{SetAutopilot: r.Msg}})
}

// An autopilot is one gateway's. Every gateway has one, so none has to be elected: the registry takes the first
// order, and refuses the others.
type autopilot struct {
	*Server
	began      time.Time
	preparedAt time.Time
	failedAt   time.Time // to relieve a group
	retryAfter time.Duration
	watches    map[uint32]*balance.Watch
	seen       looks
	baselines  map[uint32]*control.Load // with all services, from when a group was first suspected
	needless   map[uint64]time.Time     // since when, by staged move
}

// fly runs the autopilot until ctx ends.
func (s *Server) fly(ctx context.Context) {
	ctx = WithCaller(ctx, token.Claims{Subject: "autopilot"})
	for process.Sleep(ctx, lookWhileOff) {
		a := &autopilot{
			Server: s, began: time.Now(), preparedAt: time.Now(),
			watches: map[uint32]*balance.Watch{}, seen: looks{}, baselines: map[uint32]*control.Load{},
		}
		for a.step(ctx) && process.Sleep(ctx, lookEvery) {
		}
	}
}

// step looks at the groups, and acts. It returns false if the autopilot is off, or can't tell.
func (a *autopilot) step(ctx context.Context) bool {
	survey, err := a.survey(ctx, false, lookWhileOff)
	if err != nil || !survey.Autopilot.GetOn() {
		return false
	}
	overloaded, warm := a.look(ctx, survey)
	if time.Since(a.failedAt) > 3*longestRetry {
		a.retryAfter = 0
	}
	switch {
	case !survey.AutopilotMayOrder: // what it sees while its moves run says nothing of the load afterwards
		clear(a.watches)
		clear(a.baselines)
	case len(overloaded) > 0:
		a.tried(ctx, overloaded, a.relieve(ctx, overloaded, survey.Autopilot.LastOrder))
	case time.Since(a.preparedAt) >= prepareEvery && (len(warm) > 0 || survey.MovesStaged > 0):
		a.preparedAt = time.Now()
		if err := a.prepare(ctx, warm, survey.Autopilot.LastOrder); err != nil {
			a.cfg.Log.Info("the autopilot staged nothing", "warm", warm, "reason", err)
		}
	}
	return true
}

// tried follows a try at relieving some groups. It goes on watching the others, or a group that can't be relieved would
// keep them from ever being found hot.
func (a *autopilot) tried(ctx context.Context, overloaded []uint32, err error) {
	if err != nil {
		a.cfg.Log.Warn("the autopilot gave no order", "overloaded", overloaded, "reason", err)
		process.Sleep(ctx, a.retryAfter) // at first none: the loads of a surge's first half second are rough
		a.failedAt, a.retryAfter = time.Now(), min(2*a.retryAfter+lookEvery, longestRetry)
	}
	for _, id := range overloaded {
		delete(a.watches, id)
		delete(a.baselines, id)
	}
}

// look returns the groups that need relief, and those that may soon.
func (a *autopilot) look(ctx context.Context, survey *request.Survey) (overloaded, warm []uint32) {
	loads := inParallel(survey.Groups, func(g *apiv1.Group) *control.Load {
		return a.load(ctx, g.Group, new(control.LoadQuestion), glanceTimeout)
	})
	refused, hot := a.turnedAway(ctx, loads), survey.Autopilot.Hot
	var suspects []uint32
	for i, g := range survey.Groups {
		id, load := g.Group, loads[i]
		if load == nil {
			continue
		}
		group, watch := groupOf(g, load), cmp.Or(a.watches[id], new(balance.Watch))
		lately, _ := busySince(a.seen.last(id), load)
		a.watches[id] = watch
		a.seen.add(id, load)
		reading := balance.Reading{Busy: load.Busy, Lately: lately, Waiting: load.Waiting, Refusing: len(refused[id]) > 0, Short: group.Short()}
		switch {
		case watch.Look(time.Since(a.began), reading, hot):
			overloaded = append(overloaded, id)
		case !watch.Pressed():
			delete(a.baselines, id)
		case a.baselines[id] == nil && survey.AutopilotMayOrder:
			suspects = append(suspects, id)
		}
		if group.Warm(hot) {
			warm = append(warm, id)
		}
	}
	for i, load := range inParallel(suspects, func(group uint32) *control.Load { return a.loadOfAll(ctx, group, 2*glanceTimeout) }) {
		a.baselines[suspects[i]] = load
	}
	return overloaded, warm
}

// landscapeOf returns a landscape in which only the services of some groups may move, unless they have to rest.
func (a *autopilot) landscapeOf(ctx context.Context, groups []uint32, earlier map[uint32]*control.Load) (*landscape, error) {
	land, err := a.landscapeAfterMoves(ctx, a.seen, earlier, func(group uint32) bool { return slices.Contains(groups, group) })
	if err != nil {
		return nil, err
	}
	for _, g := range land.grid {
		for i := range g.Services {
			_, resting := slices.BinarySearch(land.survey.Resting, land.ids[g.Services[i].Address])
			g.Services[i].Fixed = g.Services[i].Fixed || resting || !slices.Contains(groups, g.ID)
		}
	}
	return land, nil
}

func limitsOf(pilot *apiv1.Autopilot) balance.Limits {
	return balance.Limits{
		Hot:   pilot.Hot,
		Moves: min(int(pilot.MovesPerHour)-int(pilot.MovesSpent), maxAutopilotMoves),
		Bytes: max(pilot.BytesPerHour-pilot.BytesSpent, 0),
	}
}

func (a *autopilot) relieve(ctx context.Context, overloaded []uint32, lastOrder uint64) error {
	land, err := a.landscapeOf(ctx, overloaded, a.baselines)
	if err != nil {
		return err
	}
	plan := land.grid.Rebalance(limitsOf(land.survey.Autopilot))
	if len(plan.Moves) == 0 {
		return errors.New(strings.Join(plan.Notes, "; "))
	}
	return a.give(ctx, land, plan, &request.Order{Request: new(apiv1.OrderRequest), AutopilotAfter: &lastOrder})
}

// prepare stages what a surge would have to move, and drops the copies that have long been needless.
func (a *autopilot) prepare(ctx context.Context, warm []uint32, lastOrder uint64) error {
	land, err := a.landscapeOf(ctx, warm, nil)
	if err != nil {
		return err
	}
	pilot := land.survey.Autopilot
	limits := limitsOf(pilot)
	limits.Bytes -= pilot.BytesPerHour / 2 // the other half is kept for relief
	plan, needless := land.grid.Prepare(limits, pilot.GetStagedBytes())
	order := &request.Order{Request: &apiv1.OrderRequest{Stage: true, Goal: "prepare"}, AutopilotAfter: &lastOrder}
	before := a.needless
	a.needless = map[uint64]time.Time{}
	for _, m := range land.survey.Moving {
		if slices.ContainsFunc(needless, func(address string) bool { return land.ids[address] == m.Service }) {
			move := m.Staged.GetMove()
			if a.needless[move] = cmp.Or(before[move], time.Now()); time.Since(a.needless[move]) >= unstageAfter || pilot.GetStagedBytes() == 0 {
				order.Unstage = append(order.Unstage, move)
			}
		}
	}
	if len(plan.Moves)+len(order.Unstage) == 0 {
		return nil
	}
	return a.give(ctx, land, plan, order)
}

func (a *autopilot) give(ctx context.Context, land *landscape, plan balance.Plan, order *request.Order) error {
	order.Request.Moves = placements(plan)
	busy := map[uint32]float64{}
	for _, m := range plan.Moves {
		busy[m.From] = land.grid.Find(m.From).Busy
		order.Sizes = append(order.Sizes, &request.Size{Service: land.ids[m.Address], Bytes: m.Bytes, Load: m.Busy, Urgent: busy[m.From] > balance.DefaultHot})
	}
	response := new(apiv1.OrderResponse)
	if err := a.submit(ctx, &request.Command{Kind: &request.Command_Order{Order: order}}, response, commandTimeout); err != nil {
		return err
	}
	a.cfg.Log.Info("the autopilot gave an order", "order", response.Order, "stage", order.Request.Stage, "busy", busy, "moves", len(response.Moves), "notes", plan.Notes)
	return nil
}
