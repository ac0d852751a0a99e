package registry

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// probe sees to it that a group which seems dead owes an acknowledgement. It may be only the gateway that can't reach it.
func (r *Registry) probe(id uint32) *wrapperspb.UInt64Value {
	g := r.group(id)
	if g == nil || g.Retired {
		return wrapperspb.UInt64(0)
	}
	if r.env.Streams.Backlog(grid.GroupID(id)) == 0 { // its budget is no news to it
		r.tell(id, &control.Message{Kind: &control.Message_ModuleBudget{ModuleBudget: g.ModuleBudget}})
	}
	return wrapperspb.UInt64(r.env.Streams.Acked(grid.GroupID(id)))
}

// checkSilent refuses a group that has acknowledged anything since it was probed. Both steps of a dead group's retirement check that,
// since it may come back between them. Gateways no longer see it then, but it runs other groups' calls.
func (r *Registry) checkSilent(c *request.Command, g *record.Group) error {
	switch {
	case c.Acked == nil || r.env.Streams.Acked(grid.GroupID(g.Id)) <= *c.Acked:
		return nil
	case g.Condemned:
		return conflict("group %d is not down: it has come back since gateways gave it up, and may have confirmed other services' calls. "+
			"Give each of its services to another group with meridian move, then stop its machines, and run meridian retire %[1]d --dead", g.Id)
	}
	return conflict("group %d is not down: it answers the registry, though this gateway can't reach it. Mend that link, or use another gateway", g.Id)
}

// condemn has gateways give up a dead group, for good. Its deleted services get an heir only when they all have, or the two
// could both answer. So it refuses what retire would, and sees to it that the group is given no service meanwhile.
func (r *Registry) condemn(c *request.Command, id uint32) error {
	g, err := r.toRetire(id, c.RetirementSignature)
	if g == nil {
		return err
	} else if err := r.checkSilent(c, g); err != nil {
		return err
	} else if g.Condemned {
		g.Signature = c.RetirementSignature
		return nil
	}
	if err := checkAsOf(c, g.DrainingAsOf, "group %d", id); err != nil && !g.Draining {
		return err
	}
	if _, err := r.heirOf(g); err != nil {
		return err
	}
	if _, err := r.planRevivals(c, g); err != nil {
		return err
	}
	if err := r.checkRetirementSigned(id, c.RetirementSignature); err != nil {
		return err
	}
	for _, m := range r.movesOfGroup(id) {
		if moves.Undecided(m) {
			r.moves.Abort(m, "group %d was retired", id)
		}
	}
	g.Condemned, g.Draining, g.Signature = true, true, c.RetirementSignature
	for _, other := range r.state.Groups {
		if !other.Retired && other != g {
			r.tell(other.Id, &control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: id, Condemned: true}}})
		}
	}
	r.state.DirectoryVersion++
	r.audit(c, 0, "condemn-group", "%d", id)
	return nil
}

// Condemned lists the groups that gateways must not call: see machine.Answer.
func (r *Registry) Condemned() (groups []uint32) {
	for _, g := range r.state.Groups {
		if g.Condemned {
			groups = append(groups, g.Id)
		}
	}
	return groups
}

// retire takes a group out of the grid, and has every other group close its streams to it.
//
// It checks what the registry can know. The gateway, which can ask the groups, checks the rest: that a live group
// has no call left in its custody, or that a dead one is really down. host/retire.go says what becomes of the
// calls that a dead one held.
func (r *Registry) retire(c *request.Command, q *apiv1.RetireGroupRequest) error {
	g, err := r.toRetire(q.Group, q.Signature)
	if g == nil {
		return err
	}
	notice := &control.Retire{Group: g.Id, Dead: q.Dead}
	if err = r.checkRetirementSigned(g.Id, q.Signature); !q.Dead {
		err = cmp.Or(r.checkDrained(c, g), err)
	} else if err = cmp.Or(r.checkSilent(c, g), err); err == nil {
		notice.LostServices, err = r.abandon(c, g)
	}
	if err != nil {
		return err
	}
	g.Retired, g.Draining, g.Modules, g.MissedFrom = true, true, nil, 0
	g.LostServices, g.Signature = notice.LostServices, q.Signature
	r.forgetQuotaUse(g.Id)
	r.env.Streams.Close(grid.GroupID(g.Id))
	for _, other := range r.state.Groups {
		if !other.Retired {
			r.sendMissedRows(other)
			r.tell(other.Id, &control.Message{Kind: &control.Message_Retire{Retire: notice}})
		}
	}
	for _, m := range r.movesOfGroup(g.Id) {
		if m.View.Destination == g.Id {
			r.moves.Release(m) // which follows the rows, for one of those may revive the service from that copy
		}
	}
	r.state.DirectoryVersion++
	if g.Backup != "" {
		r.audit(c, 0, "revive-group", "%d from backup %s", g.Id, g.Backup)
	} else if q.Dead {
		r.audit(c, 0, "retire-dead-group", "%d", g.Id)
	} else {
		r.audit(c, 0, "retire-group", "%d", g.Id)
	}
	return nil
}

// flush passes on a group's request, so that each live group gets it when it has the whole table. host/doubts.go says why.
func (r *Registry) flush(asker uint32) {
	var asked []uint32
	for _, g := range r.state.Groups {
		if g.Retired {
			continue
		}
		r.sendMissedRows(g)
		if asked = append(asked, g.Id); g.Id != asker {
			r.tell(g.Id, &control.Message{Kind: &control.Message_Flush{Flush: &control.Flush{Asker: asker}}})
		}
	}
	r.tell(asker, &control.Message{Kind: &control.Message_Flush{Flush: &control.Flush{Asker: asker, Groups: asked}}})
}

func (r *Registry) drained(g *record.Group) bool {
	return g.Draining && g.Services == 0 && len(r.deletedOn(g.Id)) == 0
}

func (r *Registry) checkDrained(c *request.Command, g *record.Group) error {
	if !r.drained(g) {
		return conflict("group %d has not been drained: run meridian drain %[1]d", g.Id)
	}
	if left := r.movesOfGroup(g.Id); len(left) > 0 {
		return conflict("group %d is part of move %d", g.Id, left[0].View.Id)
	}
	if c.CheckedVersion != nil && g.OwnedUntil > *c.CheckedVersion { // other groups may still send it calls
		return conflict("group %d has had a service since it was checked: run this again", g.Id)
	}
	return nil
}

func (r *Registry) movesOfGroup(id uint32) []*record.Move {
	return slices.DeleteFunc(r.moves.Active(), func(m *record.Move) bool { return m.View.Source != id && m.View.Destination != id })
}

// abandon does without a dead group what draining it would have done. It ends the group's moves, and gives its
// deleted services another owner, which starts them afresh. It returns their ids, in order. After an error
// nothing has changed.
func (r *Registry) abandon(c *request.Command, g *record.Group) (lost []uint32, err error) {
	deleted := r.deletedOn(g.Id)
	heir, err := r.heirOf(g)
	if err != nil {
		return nil, err
	}
	revivals, err := r.readyRevivals(c, g)
	if err != nil {
		return nil, err
	}
	// A move that was committed away from the group needs nothing more of it, and ends by itself.
	for _, m := range r.movesOfGroup(g.Id) {
		if moves.Undecided(m) {
			r.moves.Abort(m, "group %d was retired", g.Id)
		}
	}
	g.Backup = c.GetRetireGroup().GetBackup()
	r.revive(g, revivals)
	if len(deleted) > 0 {
		r.state.Version++
	}
	for _, s := range deleted {
		s.Owner = heir.Id
		s.Epoch++
		r.publish(s, g.Id)
		lost = append(lost, s.Id)
	}
	return lost, nil
}

// heirOf returns who would get a dead group's deleted services, or why it can't be retired. With none of those, that may be nobody.
func (r *Registry) heirOf(g *record.Group) (*record.Group, error) {
	heirs := slices.DeleteFunc(r.openGroups(0), func(heir *record.Group) bool { return heir == g })
	switch {
	case len(heirs) > 0:
		return heirs[0], nil
	case len(r.deletedOn(g.Id)) > 0:
		return nil, conflict("no other group could reject the calls to the deleted services of group %d", g.Id)
	}
	return nil, nil
}
