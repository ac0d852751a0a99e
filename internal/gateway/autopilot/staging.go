package autopilot

import (
	"cmp"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

const (
	stageEvery   = 3 * time.Second
	unstageAfter = 10 * time.Minute // that a copy has been needless
)

// staging is what a Pilot remembers of its staged moves.
type staging struct {
	at       time.Duration            // when it last thought about them
	needless map[uint64]time.Duration // since when, by move
}

// mayStage stages nothing while relief is under way, whose copies would have to share the links.
func (p *Pilot) mayStage(survey *request.Survey, warm []uint32) {
	due := p.grid.Elapsed()-p.staging.at >= stageEvery && len(survey.Cooling) == 0
	if !due || len(warm) == 0 && survey.MovesStaged == 0 {
		return
	}
	p.staging.at = p.grid.Elapsed()
	if err := p.stage(warm, survey.Autopilot.LastOrder); err != nil {
		p.log.Info("the autopilot staged nothing", "warm", warm, "reason", err)
	}
}

// stage stages what a surge would have to move, and drops the copies that have long been needless.
func (p *Pilot) stage(warm []uint32, lastOrder uint64) error {
	land, err := p.read(func(group uint32) bool { return slices.Contains(warm, group) }, nil)
	if err != nil {
		return err
	}
	pilot, now := land.Survey.Autopilot, p.grid.Elapsed()
	limits := limitsOf(pilot)
	limits.Bytes -= pilot.BytesPerHour / 2 // the other half is kept for relief
	plan, needless := land.Grid.Prepare(limits, pilot.GetStagedBytes())
	order := &request.Order{Request: &apiv1.OrderRequest{Stage: true, Goal: "prepare"}, AutopilotAfter: &lastOrder}
	before := p.staging.needless
	p.staging.needless = map[uint64]time.Duration{}
	for _, m := range land.Survey.Moving {
		if !slices.ContainsFunc(needless, func(address string) bool { return land.Listed[address].ID == m.Service }) {
			continue
		}
		move := m.Staged.GetMove()
		since := cmp.Or(before[move], now)
		if p.staging.needless[move] = since; now-since >= unstageAfter || pilot.GetStagedBytes() == 0 {
			order.Unstage = append(order.Unstage, move)
		}
	}
	if len(plan.Moves)+len(order.Unstage) == 0 {
		return nil
	}
	return p.give(land, plan, order)
}
