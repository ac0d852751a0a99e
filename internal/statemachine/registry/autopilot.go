package registry

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Every gateway runs an autopilot, since only gateways see the groups' loads. The registry holds their
// settings and their one budget, and has the last word on each of their orders. These times are the
// group's steady time, and not the registry's own clock, because they have to pass while the registry is idle.

const (
	budgetPeriod       = time.Hour
	defaultStagedBytes = 8 << 30
	// longestSpell is how long the autopilot waits for its moves before it plans for their groups again. It then takes them as done.
	longestSpell = 10 * time.Second
	// slownessLasts is how long a measure of a group's speed is believed. Its machines may have been crowded only for a while, or be replaced.
	slownessLasts = time.Hour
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

// cooling returns the groups that the autopilot must leave alone, since its moves have yet to show their effect there.
func (r *Registry) cooling(now grid.Time) (groups []uint32) {
	coolDown := r.state.Autopilot.View.CoolDown.AsDuration()
	within := func(stamp int64, d time.Duration) bool { return stamp != 0 && now.Sub(grid.Time(stamp)) < d }
	var running map[uint32]bool
	for _, g := range r.state.Groups {
		ordered := within(g.PilotedAt, max(longestSpell, coolDown))
		if ordered && running == nil {
			running = r.pilotedGroups()
		}
		if ordered && running[g.Id] || within(g.PilotEndedAt, coolDown) {
			groups = append(groups, g.Id)
		}
	}
	return groups
}

// pilotedGroups returns both ends of the autopilot's moves that are under way.
func (r *Registry) pilotedGroups() map[uint32]bool {
	groups := map[uint32]bool{}
	for _, m := range r.moves.Active() {
		if v := m.View; v.ByAutopilot && !v.Staged && !v.Paused {
			groups[v.Source], groups[v.Destination] = true, true
		}
	}
	return groups
}

// surveyAutopilot adds what the autopilot goes by to a survey.
func (r *Registry) surveyAutopilot(s *request.Survey, now grid.Time) {
	s.Autopilot, s.Cooling = r.describeAutopilot(now), r.cooling(now)
	for _, g := range r.state.Groups {
		if g.SlownessAt != 0 && now.Sub(grid.Time(g.SlownessAt)) < slownessLasts {
			s.Slow = append(s.Slow, &request.Slowness{Group: g.Id, Factor: g.Slowness})
		}
	}
}

func (r *Registry) vetAutopilot(o *request.Order, moves []*record.Move) error {
	now := r.env.Now
	v, cost, cooling := r.describeAutopilot(now), r.spending(moves), r.cooling(now)
	switch {
	case !v.On:
		return conflict("the autopilot is off")
	case slices.ContainsFunc(moves, func(m *record.Move) bool { return slices.Contains(cooling, m.View.Source) }):
		return conflict("the autopilot is cooling down after order %d", v.LastOrder)
	case o.GetAutopilotAfter() != v.LastOrder:
		return conflict("another gateway's autopilot has given order %d since", v.LastOrder)
	case uint64(v.MovesSpent)+uint64(cost.Moves) > uint64(v.MovesPerHour) || cost.Bytes > max(v.BytesPerHour-v.BytesSpent, 0):
		return conflict("the order is beyond the autopilot's budget")
	case slices.ContainsFunc(o.Slow, func(s *request.Slowness) bool { return r.group(s.Group) == nil || !(s.Factor >= 1) }):
		return invalid("a slowness is of a group of the grid, and at least 1")
	}
	for _, m := range moves {
		s := r.services[m.Service-1]
		takenBack := s.TrialPrice > 0 && slices.ContainsFunc(o.Slow, func(slow *request.Slowness) bool { return slow.Group == s.Owner })
		switch staged := r.moves.Of(s.Id).GetView(); {
		case s.Pinned || r.resting(s, now) && !takenBack:
			return conflict("%q is pinned, or has moved lately", s.Address)
		case r.staysPut(s):
			return conflict("the move of %q is paused", s.Address)
		case staged.GetStaged() && !staged.ByAutopilot && staged.Destination != m.View.Destination:
			return conflict("an operator has staged %q on group %d", s.Address, staged.Destination)
		}
	}
	return nil
}

// trialPrice returns the forecast that a move keeps, by which it can be taken back. One that takes another back keeps none, so a service
// moves at most twice in one rest.
func (r *Registry) trialPrice(o *request.Order, s *record.Service, size *request.Size) float64 {
	if o.AutopilotAfter == nil || r.resting(s, r.env.Now) || !(size.GetPrice() > 0) {
		return 0
	}
	return size.Price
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

// chargeAutopilot notes an order that has been launched.
func (r *Registry) chargeAutopilot(o *request.Order, order uint64, moves []*record.Move, cost *record.Spending) {
	a := r.state.Autopilot
	a.Spent = slices.DeleteFunc(a.Spent, func(s *record.Spending) bool { return lapsed(s, r.env.Now) })
	a.Spent = append(a.Spent, cost)
	a.View.LastOrder, a.View.LastOrderAt = order, r.now()
	for _, m := range moves {
		if v := m.View; !v.Staged {
			r.group(v.Source).PilotedAt, r.group(v.Destination).PilotedAt = cost.At, cost.At
		}
	}
	for _, slow := range o.Slow {
		g := r.group(slow.Group)
		g.Slowness, g.SlownessAt = slow.Factor, cost.At
	}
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
	if now := int64(r.env.Now); v.ByAutopilot && !v.Staged {
		r.group(v.Source).PilotEndedAt, r.group(v.Destination).PilotEndedAt = now, now
	}
}
