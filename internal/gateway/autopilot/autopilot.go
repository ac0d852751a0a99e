// Package autopilot is what a gateway does unasked: it relieves groups (this file), if it can before any call is refused (surges.go),
// stages what a surge would have to move (staging.go), and spreads the leaders (leaders.go). Package balance makes the plans.
//
// Every gateway has one, so none has to be elected. Each order names the last that its autopilot knew of, and the registry refuses
// the second of two. The registry also keeps the budget and the forecasts, so an autopilot loses nothing when its gateway restarts.
//
// It reaches the grid only through a Grid, so the simulation runs it too.
package autopilot

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/gateway/landscape"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// LookEvery is the pause between steps, which Listen makes.
const LookEvery = 200 * time.Millisecond

const (
	longestRetry = 2 * time.Second // the pause doubles up to this while it can't relieve a group
	// maxMoves keeps one misjudged overload from spending the whole budget.
	maxMoves = 250
	// beyondALull is how much cooler a group must end up, for a plan to count on loads that have only just fallen elsewhere.
	beyondALull = 0.1
)

// A Grid can be measured, and given orders.
type Grid interface {
	landscape.Source
	Order(*request.Order) (*apiv1.OrderResponse, error)
	// LongWaits and ExpectRelief are those of the gateway's router.
	LongWaits() grid.GroupSet
	ExpectRelief(router.Relief)
}

// A Pilot serves for as long as the autopilot is on. It is for one goroutine.
type Pilot struct {
	grid    Grid
	reader  landscape.Reader
	log     *slog.Logger
	survey  *request.Survey // of the last step
	watches map[uint32]*watch
	// unhelpedAt is when a plan last failed to end a group's overload quickly. It outlasts the group's watch.
	unhelpedAt map[uint32]time.Duration
	staging    staging
}

// A watch is what a Pilot remembers of one group.
type watch struct {
	balance.Watch
	baseline   *control.Load // with all services, from when the group was first found pressed
	failedAt   time.Duration // to relieve it
	retryAfter time.Duration
	tended     bool // it may need relief, or is getting some
}

// New returns a Pilot that has seen nothing.
func New(grid Grid, log *slog.Logger) *Pilot {
	return &Pilot{
		grid: grid, reader: landscape.Reader{Source: grid, Seen: landscape.Looks{}}, log: log,
		watches: map[uint32]*watch{}, unhelpedAt: map[uint32]time.Duration{}, staging: staging{at: grid.Elapsed()},
	}
}

// Step looks at the groups, and acts. It returns false if the autopilot is off, or can't tell.
func (p *Pilot) Step() bool {
	survey, err := p.grid.Survey(false)
	if err != nil || !survey.Autopilot.GetOn() {
		p.grid.ExpectRelief(router.Relief{})
		return false
	}
	p.survey = survey
	needy, warm := p.look(survey)
	p.announce()
	if len(needy) == 0 {
		p.mayStage(survey, warm)
		return true
	}
	baselines := map[uint32]*control.Load{}
	for _, id := range needy {
		baselines[id] = p.watches[id].baseline
	}
	relieved, err := p.Relieve(baselines, survey.Autopilot.LastOrder)
	if err != nil {
		p.log.Warn("the autopilot gave no order", "overloaded", needy, "reason", err)
	}
	for _, id := range needy {
		p.watches[id].restart(p.grid.Elapsed(), slices.Contains(relieved, id))
	}
	p.announce()
	return true
}

func (w *watch) pauses(now time.Duration) bool { return now < w.failedAt+w.retryAfter }

// restart follows a try at relieving the group. The first failure costs no pause: the loads of a surge's first half second are rough.
func (w *watch) restart(now time.Duration, relieved bool) {
	next := watch{Watch: w.Restarted(), tended: true}
	if !relieved {
		next.failedAt = now
		if w.failedAt != 0 && now-w.failedAt < 3*longestRetry {
			next.retryAfter = min(2*w.retryAfter+LookEvery, longestRetry)
		}
	}
	*w = next
}

// look returns the groups that need relief, and those that may soon.
func (p *Pilot) look(survey *request.Survey) (needy, warm []uint32) {
	loads := p.grid.Loads(landscape.Glances(survey.Groups, landscape.Glance))
	held := p.grid.Held()
	refused, hot, now := held.TurnedAway(loads), survey.Autopilot.Hot, p.grid.Elapsed()
	var suspects []uint32
	for i, g := range survey.Groups {
		id, load := g.Group, loads[i]
		if load == nil {
			continue
		}
		group := landscape.GroupOf(g, load)
		lately, _ := landscape.RatesSince(p.reader.Seen.Add(now, id, load), load)
		reading := balance.Reading{Busy: group.Load(), Lately: lately.Load(load), Waiting: held.Backlog(id, load), Refusing: len(refused[id]) > 0, Short: group.Short()}
		// What a group shows while its moves run says nothing of its load afterwards.
		cooling := slices.Contains(survey.Cooling, id)
		if p.watches[id] == nil {
			p.watches[id] = new(watch)
		}
		w := p.watches[id]
		if cooling {
			*w = watch{Watch: w.Restarted()}
		}
		w.tended = cooling || reading.Lately > hot
		switch {
		case cooling || w.pauses(now):
			w.Note(reading.Waiting)
		case w.Look(now, reading, hot):
			needy = append(needy, id)
		case !w.Pressed():
			w.baseline = nil
		case w.baseline == nil:
			suspects = append(suspects, id)
		}
		if group.Warm(hot) {
			warm = append(warm, id)
		}
	}
	for i, load := range p.reader.Baselines(suspects) {
		p.watches[suspects[i]].baseline = load
	}
	return needy, warm
}

// Relieve plans and gives one order for some groups, and returns those that it takes services from. Each comes with a reading of all
// its services from when its trouble began, or nil. lastOrder is the autopilot's last from before that trouble was seen.
func (p *Pilot) Relieve(baselines map[uint32]*control.Load, lastOrder uint64) (relieved []uint32, err error) {
	land, plan, err := p.plan(baselines)
	if err != nil {
		return nil, err
	}
	return p.order(land, plan, lastOrder)
}

// plan also notes which of the groups it can't help in time.
func (p *Pilot) plan(baselines map[uint32]*control.Load) (*landscape.Landscape, balance.Plan, error) {
	land, err := p.read(func(group uint32) bool { _, named := baselines[group]; return named }, baselines)
	if err != nil {
		return nil, balance.Plan{}, err
	}
	groups, limits := slices.Sorted(maps.Keys(baselines)), limitsOf(land.Survey.Autopilot)
	plan, unhelped := rebalance(land.Grid, groups, limits)
	if worst := land.Grid.After(plan.Moves).Worst(groups); len(unhelped) > 0 || worst > limits.Hot && land.Grid.Worst(groups) > 1 {
		hopeful := land.Hopeful()
		other, fewer := rebalance(hopeful, groups, limits)
		if len(fewer) < len(unhelped) || len(fewer) == len(unhelped) && hopeful.After(other.Moves).Worst(groups) < worst-beyondALull {
			land.Grid, plan, unhelped = hopeful, other, fewer
		}
	}
	for _, id := range groups {
		delete(p.unhelpedAt, id)
	}
	for _, id := range unhelped {
		p.unhelpedAt[id] = p.grid.Elapsed()
	}
	return land, plan, nil
}

// rebalance also returns those of the groups that would not soon keep up.
func rebalance(g balance.Grid, groups []uint32, limits balance.Limits) (plan balance.Plan, unhelped []uint32) {
	plan = g.Worthwhile(g.Rebalance(limits), limits)
	return plan, slices.DeleteFunc(slices.Clone(groups), func(id uint32) bool { return g.SoonKeepsUp(id, plan.Moves) })
}

func (p *Pilot) order(land *landscape.Landscape, plan balance.Plan, lastOrder uint64) (relieved []uint32, err error) {
	if len(plan.Moves) == 0 {
		return nil, errors.New(strings.Join(plan.Notes, "; "))
	}
	if err := p.give(land, plan, &request.Order{Request: new(apiv1.OrderRequest), AutopilotAfter: &lastOrder, Slow: land.Mistaken}); err != nil {
		return nil, err
	}
	for _, m := range plan.Moves {
		relieved = append(relieved, m.From)
	}
	slices.Sort(relieved)
	return slices.Compact(relieved), nil
}

// read returns a landscape in which only the services of some groups may move, unless they have to rest.
func (p *Pilot) read(ofInterest func(group uint32) bool, baselines map[uint32]*control.Load) (*landscape.Landscape, error) {
	land, err := p.reader.ReadAfterMoves(ofInterest, baselines)
	if err != nil {
		return nil, err
	}
	for _, g := range land.Grid {
		mayGive := ofInterest(g.ID) && !slices.Contains(land.Survey.Cooling, g.ID)
		for i := range g.Services {
			s := &g.Services[i]
			_, resting := slices.BinarySearch(land.Survey.Resting, land.Listed[s.Address].ID)
			s.Fixed, s.Misplaced = s.Fixed || resting || !mayGive, s.Misplaced && mayGive
		}
	}
	return land, nil
}

func limitsOf(pilot *apiv1.Autopilot) balance.Limits {
	return balance.Limits{
		Hot:   pilot.Hot,
		Moves: min(int(pilot.MovesPerHour)-int(pilot.MovesSpent), maxMoves),
		Bytes: max(pilot.BytesPerHour-pilot.BytesSpent, 0),
	}
}

func (p *Pilot) give(land *landscape.Landscape, plan balance.Plan, order *request.Order) error {
	order.Request.Moves = landscape.Placements(plan)
	before, forecast := map[uint32]float64{}, map[uint32]float64{}
	after := land.Grid.After(plan.Moves)
	for _, m := range plan.Moves {
		for _, id := range [...]uint32{m.From, m.To} {
			before[id], forecast[id] = land.Grid.Find(id).Load(), after.Find(id).Load()
		}
		listed := land.Listed[m.Address]
		order.Sizes = append(order.Sizes, &request.Size{Service: listed.ID, Bytes: m.Bytes, Load: m.Busy, Price: listed.Price, Urgent: before[m.From] > balance.DefaultHot})
	}
	response, err := p.grid.Order(order)
	if err != nil {
		return err
	}
	for _, slow := range order.Slow {
		p.log.Warn("a group is slower than the autopilot has forecast", "group", slow.Group, "times", slow.Factor)
	}
	p.log.Info("the autopilot gave an order", "order", response.Order, "stage", order.Request.Stage, "busy", before, "forecast", forecast,
		"moves", len(response.Moves), "notes", plan.Notes)
	return nil
}
