package registry

import (
	"cmp"
	"net"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

func (r *Registry) findGroup(id uint32) (int, bool) {
	return slices.BinarySearchFunc(r.state.Groups, id, func(g *record.Group, id uint32) int { return cmp.Compare(g.Id, id) })
}

// group returns nil for a group that was never added.
func (r *Registry) group(id uint32) *record.Group {
	if i, ok := r.findGroup(id); ok {
		return r.state.Groups[i]
	}
	return nil
}

// GroupIDs returns every group that has been added, for the gateways to probe.
func (r *Registry) GroupIDs() (ids []uint32) {
	for _, g := range r.state.Groups {
		ids = append(ids, g.Id)
	}
	return ids
}

// member returns a group that is part of the grid.
func (r *Registry) member(id uint32) (*record.Group, error) {
	g := r.group(id)
	switch {
	case g == nil:
		return nil, notFound("there is no group %d", id)
	case g.Retired:
		return nil, conflict("group %d has been retired", id)
	}
	return g, nil
}

// takesServices says why a group can't be given a service, if it can't.
func (r *Registry) takesServices(id uint32) error {
	g, err := r.member(id)
	switch {
	case err != nil:
		return err
	case g.Draining:
		return conflict("group %d is being drained", id)
	case r.backedUp(id):
		return errBackedUp(id)
	}
	return nil
}

// size returns the number of a group's replicas, or 0 until the registry is told. Earlier releases didn't record it, and a restore may
// change it. But gateways name the first groups again at each start, and all members of any other are listed.
func (r *Registry) size(g *record.Group) (replicas uint32) {
	if g.Replicas != 0 {
		return g.Replicas
	}
	name := grid.GroupID(g.Id).String()
	for _, listed := range r.state.Replicas {
		if listed.Group == name {
			replicas++
		}
	}
	return replicas
}

// largestSize returns that of the largest group, besides one, that is meant to stay. It may be down or full just now.
func (r *Registry) largestSize(besides *record.Group) (replicas uint32) {
	for _, g := range r.state.Groups {
		if g != besides && !g.Retired && !g.Condemned && !g.Draining {
			replicas = max(replicas, r.size(g))
		}
	}
	return replicas
}

// openGroups returns the groups of at least some size that take services, and of those the ones that answer, if any do.
func (r *Registry) openGroups(replicas uint32) []*record.Group {
	var open, answering []*record.Group
	for _, g := range r.state.Groups {
		if size := r.size(g); r.takesServices(g.Id) == nil && (size == 0 || size >= replicas) {
			open = append(open, g)
			if !r.silent(g.Id) {
				answering = append(answering, g)
			}
		}
	}
	if len(answering) > 0 {
		return answering
	}
	return open
}

// The registry has no failure detector. It knows how a group is from what the group acknowledges.

// noteAcks sees which groups have acknowledged something in this entry.
func (r *Registry) noteAcks() {
	for _, g := range r.state.Groups {
		if acked := r.env.Streams.Acked(grid.GroupID(g.Id)); acked != g.Acked {
			g.Acked, g.Owing = acked, false
		}
		if g.MissedFrom != 0 && !g.Retired && r.env.Streams.Backlog(grid.GroupID(g.Id)) == 0 {
			r.sendMissedRows(g)
		}
	}
}

// noteOwing sees which groups have something to acknowledge, and reports whether time has yet to tell if
// one of them is silent.
func (r *Registry) noteOwing() (timed bool) {
	for _, g := range r.state.Groups {
		if !g.Owing && r.env.Streams.Backlog(grid.GroupID(g.Id)) > 0 {
			g.Owing, g.OwingSince = true, r.state.Clock
		}
		timed = timed || g.Owing && !r.silent(g.Id)
	}
	return timed
}

// silence returns for how long, at least, a group has owed an acknowledgement and given none.
func (r *Registry) silence(id uint32) time.Duration {
	if g := r.group(id); g.GetOwing() {
		return r.since(g.OwingSince)
	}
	return 0
}

func (r *Registry) silent(id uint32) bool { return r.limits.SilentAfter.Reached(r.silence(id)) }

// backedUp reports whether the stream to a group is full, or has been and the group still lacks rows.
func (r *Registry) backedUp(id uint32) bool {
	return r.group(id).GetMissedFrom() != 0 || r.limits.MaxBacklogBytes.Exceeded(r.env.Streams.Backlog(grid.GroupID(id)))
}

func errBackedUp(id uint32) error {
	return request.Refuse(request.Response_FULL, "group %d is far behind the registry: see meridian status", id)
}

func (r *Registry) addGroup(c *request.Command, add *apiv1.AddGroupRequest) (*apiv1.AddGroupResponse, error) {
	if add.Group >= grid.MaxGroups || len(add.Addresses) > grid.MaxReplicas {
		return nil, invalid("a group has a number below %d, and at most %d replicas", grid.MaxGroups, grid.MaxReplicas)
	}
	i, known := r.findGroup(add.Group)
	listed := slices.DeleteFunc(slices.Clone(r.state.Replicas), func(old *apiv1.Replica) bool { return old.Group != grid.GroupID(add.Group).String() })
	switch {
	case known && r.state.Groups[i].Retired && len(add.Addresses) > 0:
		return nil, conflict("group %d has been retired, and its number is not used again", add.Group)
	case add.Reserve && (known || len(listed) > 0):
		return nil, conflict("the number %d has been given to another group meanwhile: try again", add.Group)
	}
	for _, old := range listed {
		if founder := old.Generation <= 1; founder && int(old.Index) < len(add.Addresses) && old.Address != add.Addresses[old.Index] {
			return nil, conflict("the grid has a group %d already, on other machines: its replica %d is at %s", add.Group, old.Index, old.Address)
		}
	}
	size := uint32(len(listed)) // of a reserved group
	if known {
		size = r.state.Groups[i].Replicas
	}
	if given := uint32(len(add.Addresses)); size != 0 && given != 0 && given != size {
		return nil, conflict("the grid has a group %d already, of %d replicas and not %d", add.Group, size, given)
	}
	size = cmp.Or(size, uint32(len(add.Addresses)))
	if known {
		r.state.Groups[i].Replicas = size
		return &apiv1.AddGroupResponse{}, nil
	}
	replicas := make([]*apiv1.Replica, len(add.Addresses))
	for index, address := range add.Addresses {
		replicas[index] = &apiv1.Replica{Group: grid.GroupID(add.Group).String(), Index: uint32(index), Address: address}
		if err := vetAddress(address); err != nil {
			return nil, err
		}
	}
	if len(listed) == 0 {
		r.state.Replicas = append(r.state.Replicas, replicas...)
	}
	r.state.DirectoryVersion++
	if add.Reserve {
		r.audit(c, 0, "reserve-group", "%d", add.Group)
		return &apiv1.AddGroupResponse{}, nil
	}
	r.sendRows() // or the new group would get this entry's rows twice
	r.state.Groups = slices.Insert(r.state.Groups, i, &record.Group{Id: add.Group, Replicas: size})
	r.sendTable(add.Group, 0)
	r.tellDeedKey(add.Group)
	r.giveBudget(r.state.Groups[i], r.state.ModuleBudget)
	for _, g := range r.state.Groups {
		if g.Retired || g.Condemned { // gateways ask it, when the registry is down
			// A service may bring calls with it that wait for one that was lost.
			notice := &control.Retire{Group: g.Id, Condemned: !g.Retired, Dead: len(g.LostServices) > 0, LostServices: g.LostServices}
			r.tell(add.Group, &control.Message{Kind: &control.Message_Retire{Retire: notice}})
		}
	}
	r.audit(c, 0, "add-group", "%d", add.Group)
	return &apiv1.AddGroupResponse{Added: true}, nil
}

func vetAddress(address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil || len(address) > maxNameBytes {
		return invalid("%.64q is not a host:port", address)
	}
	return nil
}

func (r *Registry) setReplica(c *request.Command, set *apiv1.SetReplicaRequest) error {
	replica := set.GetReplica()
	group, err := grid.ParseGroup(replica.GetGroup())
	if err != nil {
		return invalid("%.200s", err)
	}
	if group < grid.MaxGroups {
		if _, err := r.member(uint32(group)); err != nil {
			return err
		}
	}
	if group != grid.Gateways && replica.Index >= grid.MaxReplicas || replica.Index >= grid.MaxGateways {
		return invalid("group %v has no replica %d", group, replica.Index)
	}
	if err := vetAddress(replica.Address); err != nil {
		return err
	} else if group != grid.Gateways && replica.Address == grid.NoMachine {
		return invalid("only a gateway can be removed: a replica is replaced, or its group retired")
	}
	statement := grid.ReplacementStatement(grid.NodeID{Group: group, Index: uint16(replica.Index)}, replica.Generation, replica.Address)
	unsigned := r.checkSigned(statement, replica.Signature, "replace")
	replica.Group = group.String()
	i := slices.IndexFunc(r.state.Replicas, func(old *apiv1.Replica) bool { return old.Group == replica.Group && old.Index == replica.Index })
	generation := uint32(1) // which a founder has, whether it is listed or not
	if i >= 0 {
		generation = max(generation, r.state.Replicas[i].Generation)
	}
	switch {
	case i >= 0 && replica.Generation == generation && replica.Address == r.state.Replicas[i].Address:
		if unsigned == nil {
			r.state.Replicas[i].Signature = replica.Signature
		}
		return unsigned
	case replica.Generation <= generation: // two machines of one generation would both be counted
		return conflict("replica %v/%d already has credentials of generation %d", group, replica.Index, generation)
	case set.DirectoryVersion != 0 && set.DirectoryVersion != r.state.DirectoryVersion:
		return conflict("the grid's groups or replicas have changed meanwhile: try again")
	case unsigned != nil:
		return unsigned
	case i < 0:
		r.state.Replicas = append(r.state.Replicas, replica)
	default:
		r.state.Replicas[i] = replica
	}
	r.state.DirectoryVersion++
	if replica.Address == grid.NoMachine {
		r.audit(c, 0, "remove-gateway", "%d", replica.Index)
	} else {
		r.audit(c, 0, "set-replica", "%v/%d at %s, generation %d", group, replica.Index, replica.Address, replica.Generation)
	}
	return nil
}

// drain closes a group to new services, or opens it again. The moves that empty it are ordinary orders.
func (r *Registry) drain(c *request.Command, d *apiv1.DrainRequest) (*apiv1.DrainResponse, error) {
	response := new(apiv1.DrainResponse)
	if err := r.setDraining(c, d); err != nil || !d.Undo {
		return response, err
	}
	for _, m := range r.movesOfGroup(d.Group) {
		if m.OfDrain && m.View.Source == d.Group && moves.Undecided(m) {
			r.moves.Abort(m, "the drain was undone by %.64s", c.Subject)
			response.Cancelled++
		}
	}
	return response, nil
}

func (r *Registry) setDraining(c *request.Command, d *apiv1.DrainRequest) error {
	g, err := r.member(d.Group)
	if err != nil {
		return err
	}
	if err := checkAsOf(c, g.DrainingAsOf, "group %d", g.Id); err != nil && g.Draining == d.Undo {
		return err
	}
	heirs := slices.DeleteFunc(r.openGroups(0), func(heir *record.Group) bool { return heir == g })
	switch {
	case g.Condemned:
		return conflict("group %d is being retired: run meridian retire %[1]d --dead again", g.Id)
	case d.Undo && g.Draining:
		r.audit(c, 0, "undrain", "%d", g.Id)
	case d.Undo:
	case len(heirs) == 0:
		return conflict("no other group could take the services of group %d", g.Id)
	default:
		for _, m := range r.movesOfGroup(g.Id) {
			if m.View.Destination == g.Id {
				r.moves.Unstage(m.Service, "its destination is being drained")
			}
		}
		if err := r.moveDeleted(c, g, heirs); err != nil {
			return err
		}
		if !g.Draining {
			r.audit(c, 0, "drain", "%d", g.Id)
		}
	}
	g.DrainingAsOf = max(g.DrainingAsOf, c.AsOf)
	if g.Draining == d.Undo {
		g.Draining, g.FailedHeirs, g.HeirsFailure = !d.Undo, nil, ""
		r.state.DirectoryVersion++
	}
	return nil
}

// moveDeleted orders a group's deleted services elsewhere, since someone has to reject their calls after
// the group has gone. No operator's order can name them, so it tries each heir in turn. When all have failed it says why, and
// the next drain begins again.
func (r *Registry) moveDeleted(c *request.Command, from *record.Group, heirs []*record.Group) error {
	i := slices.IndexFunc(heirs, func(heir *record.Group) bool { return !slices.Contains(from.FailedHeirs, heir.Id) })
	var moves []*record.Move
	for _, s := range r.deletedOn(from.Id) {
		if r.moves.Of(s.Id) != nil || r.limits.MaxActiveMoves.Reached(r.moves.Len()+len(moves)) {
			continue
		}
		if i < 0 {
			from.FailedHeirs = nil
			return conflict("group %d is still draining, and no other has taken the record of the deleted service %q: %s", from.Id, s.Address, from.HeirsFailure)
		}
		moves = append(moves, &record.Move{Service: s.Id, View: &apiv1.Move{Address: s.Address, Source: from.Id, Destination: heirs[i].Id}})
	}
	if len(moves) > 0 {
		r.launch(c, new(record.Order), moves)
	}
	return nil
}

// noteFailedHeir is told of each move that has ended.
func (r *Registry) noteFailedHeir(v *apiv1.Move) {
	s, _ := r.addresses.Get(v.Address)
	if g := r.group(v.Source); s.Deleted && g.Draining && v.Phase == apiv1.Phase_PHASE_ABORTED && !slices.Contains(g.FailedHeirs, v.Destination) {
		g.FailedHeirs, g.HeirsFailure = append(g.FailedHeirs, v.Destination), v.AbortReason
	}
}

func (r *Registry) deletedOn(group uint32) (deleted []*record.Service) {
	for _, s := range r.services {
		if s.Deleted && s.Owner == group {
			deleted = append(deleted, s)
		}
	}
	return deleted
}

func (r *Registry) directory() *apiv1.DirectoryResponse {
	d := &apiv1.DirectoryResponse{Replicas: r.state.Replicas, Version: r.state.DirectoryVersion}
	for _, g := range r.state.Groups {
		d.Groups = append(d.Groups, &apiv1.Group{Group: g.Id, Services: g.Services, Draining: g.Draining, Retired: g.Retired, Backup: g.Backup, Signature: g.Signature, Replicas: r.size(g)})
	}
	return d
}
