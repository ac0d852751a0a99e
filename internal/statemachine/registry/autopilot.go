package registry

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Every gateway runs an autopilot, since only gateways see the groups' loads. The registry holds their
// settings and their one budget, and has the last word on each of their orders. These times are the
// group's steady time, and not the registry's own clock, because they have to pass while the registry is idle.

const (
	budgetPeriod       = time.Hour
	defaultStagedBytes = 8 << 30
)

// The autopilot starts off. On, it cools an overloaded group within seconds, with nobody watching. It is off because it moves
// services that nobody asked to move, and takes disk for the copies that it stages. Turn it on, with a budget and with the
// services pinned that must stay, if loads shift faster than an operator can follow. See journal/an-autopilot-that-is-ready.md.
func newAutopilot() *record.Autopilot {
	return &record.Autopilot{View: &apiv1.Autopilot{
		Hot:          0.75,
		MovesPerHour: 1000,
		BytesPerHour: 32 << 30,
		CoolDown:     durationpb.New(time.Second),
		Rest:         durationpb.New(30 * time.Minute),
	}}
}

func (r *Registry) setAutopilot(c *request.Command, set *apiv1.SetAutopilotRequest) (*apiv1.Autopilot, error) {
	a := r.state.Autopilot
	if err := checkAsOf(c, a.SetAsOf, "the autopilot"); err != nil {
		return nil, err
	}
	v := proto.CloneOf(a.View)
	override(&v.On, set.On)
	override(&v.Hot, set.Hot)
	override(&v.MovesPerHour, set.MovesPerHour)
	override(&v.BytesPerHour, set.BytesPerHour)
	v.StagedBytes = cmp.Or(set.StagedBytes, v.StagedBytes)
	if set.CoolDown != nil {
		v.CoolDown = set.CoolDown
	}
	if set.Rest != nil {
		v.Rest = set.Rest
	}
	if !(v.Hot > 0 && v.Hot <= 1) || v.BytesPerHour < 0 || v.GetStagedBytes() < 0 || v.CoolDown.AsDuration() < 0 || v.Rest.AsDuration() < 0 {
		return nil, invalid("hot is above 0 and at most 1, and no budget or time is negative")
	}
	a.View, a.SetAsOf = v, max(a.SetAsOf, c.AsOf)
	r.unstageForAutopilot(nil)
	v = r.describeAutopilot(r.env.Now)
	r.audit(c, 0, "autopilot", "on=%t hot=%g moves/h=%d bytes/h=%d cool-down=%v rest=%v staged=%d",
		v.On, v.Hot, v.MovesPerHour, v.BytesPerHour, v.CoolDown.AsDuration(), v.Rest.AsDuration(), v.GetStagedBytes())
	return v, nil
}

func override[T any](setting, given *T) {
	if given != nil {
		*setting = *given
	}
}

func (r *Registry) describeAutopilot(now grid.Time) *apiv1.Autopilot {
	v := proto.CloneOf(r.state.Autopilot.View)
	v.StagedBytes = cmp.Or(v.StagedBytes, new(int64(defaultStagedBytes)))
	for _, s := range r.state.Autopilot.Spent {
		if !lapsed(s, now) {
			v.MovesSpent += s.Moves
			v.BytesSpent += s.Bytes
		}
	}
	return v
}

func lapsed(s *record.Spending, now grid.Time) bool { return now.Sub(grid.Time(s.At)) >= budgetPeriod }

func (r *Registry) resting(s *record.Service, now grid.Time) bool {
	return s.MovedAt != 0 && now.Sub(grid.Time(s.MovedAt)) < r.state.Autopilot.View.Rest.AsDuration()
}

// staysPut reports whether no plan can count on moving a service.
func (r *Registry) staysPut(s *record.Service) bool {
	return s.Pinned || r.moves.Of(s.Id).GetView().GetPaused()
}

func (r *Registry) autopilotMayOrder(now grid.Time) error {
	underWay := func(m *record.Move) bool {
		if m.View.Order != r.state.Autopilot.View.LastOrder || m.View.Staged || m.View.Paused {
			return false
		}
		return moves.Undecided(m) || !r.moves.Stalled(m) // no timeout ends one that is committed
	}
	switch a := r.state.Autopilot; {
	case !a.View.On:
		return conflict("the autopilot is off")
	case a.Running > 0 && slices.ContainsFunc(r.moves.Active(), underWay) || a.EndedAt != 0 && now.Sub(grid.Time(a.EndedAt)) < a.View.CoolDown.AsDuration():
		return conflict("the autopilot is cooling down after order %d", a.View.LastOrder)
	}
	return nil
}

func (r *Registry) vetAutopilot(after uint64, moves []*record.Move) error {
	if err := r.autopilotMayOrder(r.env.Now); err != nil {
		return err
	}
	v, cost := r.describeAutopilot(r.env.Now), r.spending(moves)
	if after != v.LastOrder {
		return conflict("another gateway's autopilot has given order %d since", v.LastOrder)
	}
	if uint64(v.MovesSpent)+uint64(cost.Moves) > uint64(v.MovesPerHour) || cost.Bytes > max(v.BytesPerHour-v.BytesSpent, 0) {
		return conflict("the order is beyond the autopilot's budget")
	}
	for _, m := range moves {
		if s := r.services[m.Service-1]; s.Pinned || r.resting(s, r.env.Now) {
			return conflict("%q is pinned, or has moved lately", s.Address)
		} else if r.staysPut(s) {
			return conflict("the move of %q is paused", s.Address)
		} else if v := r.moves.Of(s.Id).GetView(); v.GetStaged() && !v.ByAutopilot && v.Destination != m.View.Destination {
			return conflict("an operator has staged %q on group %d", s.Address, v.Destination)
		}
	}
	return nil
}

// spending prices moves that are about to be launched. Staging one costs its bytes, and finishing it costs a move.
func (r *Registry) spending(moves []*record.Move) *record.Spending {
	s := &record.Spending{At: int64(r.env.Now)}
	for _, m := range moves {
		if !m.View.Staged {
			s.Moves++
		}
		if r.moves.StagedFor(m) == nil {
			s.Bytes += m.View.Bytes
		}
	}
	return s
}

func (r *Registry) chargeAutopilot(order uint64, cost *record.Spending) {
	a := r.state.Autopilot
	a.Spent = slices.DeleteFunc(a.Spent, func(s *record.Spending) bool { return lapsed(s, r.env.Now) })
	a.Spent = append(a.Spent, cost)
	a.Running, a.View.LastOrder, a.View.LastOrderAt = cost.Moves, order, r.now()
}

// unstageForAutopilot drops those of the autopilot's staged copies that it names, or may no longer use.
func (r *Registry) unstageForAutopilot(named []uint64) {
	for _, m := range r.moves.Active() {
		if v := m.View; v.ByAutopilot && (!r.state.Autopilot.View.On || r.services[m.Service-1].Pinned || slices.Contains(named, v.Id)) {
			r.moves.Unstage(m.Service, "the autopilot no longer needs it")
		}
	}
}

func (r *Registry) autopilotMoveEnded(v *apiv1.Move) {
	if a := r.state.Autopilot; v.Order == a.View.LastOrder && !v.Staged {
		a.Running--
		a.EndedAt = int64(r.env.Now)
	}
}
