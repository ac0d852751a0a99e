package registry

import (
	"cmp"
	"fmt"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/placement"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Each group has a budget of memory for modules, which package placement keeps it within.

func (r *Registry) setModuleBudget(c *request.Command, set *apiv1.SetModuleBudgetRequest) error {
	if least := int64(grid.ModuleMemory(0)); set.Bytes != 0 && set.Bytes < least {
		return invalid("a budget of %d bytes holds no module: give at least %d MiB, or 0 for the default", set.Bytes, least>>20)
	}
	groups, name := r.state.Groups, "every group"
	if set.Group != nil {
		g, err := r.member(*set.Group)
		if err != nil {
			return err
		}
		groups, name = []*record.Group{g}, fmt.Sprint("group ", g.Id)
	}
	for _, g := range groups {
		if err := checkAsOf(c, g.ModuleBudgetAsOf, "the budget of group %d", g.Id); err != nil {
			return err
		}
	}
	if set.Group == nil {
		r.state.ModuleBudget = set.Bytes
	}
	for _, g := range groups {
		g.ModuleBudgetAsOf = max(g.ModuleBudgetAsOf, c.AsOf)
		r.giveBudget(g, cmp.Or(set.Bytes, r.state.ModuleBudget))
	}
	r.audit(c, 0, "module-budget", "%s: %d bytes", name, set.Bytes)
	return nil
}

func (r *Registry) giveBudget(g *record.Group, bytes int64) {
	if g.ModuleBudget != bytes && !g.Retired {
		g.ModuleBudget = bytes
		r.tell(g.Id, &control.Message{Kind: &control.Message_ModuleBudget{ModuleBudget: bytes}})
	}
}

// room returns what the groups have room for, once the moves under way are committed and the migrations have run.
func (r *Registry) room() *placement.Room {
	room := placement.NewRoom(r.env.Limits, r.use)
	for _, m := range r.moves.Active() {
		if moves.Undecided(m) {
			room.Add(m.View.Destination, r.services[m.Service-1])
		}
	}
	for _, s := range r.migrating() {
		room.AddModule(s)
	}
	return room
}

// roomFor is room for a deploy, or for the upgrade of a service.
func (r *Registry) roomFor(c *request.Command, upgraded *record.Service) *placement.Room {
	room := r.room()
	if room.Upgraded = upgraded; !c.Operator {
		room.Holder = &placement.Holder{Name: holderOf(c), Services: r.services, Owns: func(s *record.Service) bool { return owns(c, s) }}
	}
	return room
}
