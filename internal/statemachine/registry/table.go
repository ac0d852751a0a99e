package registry

import (
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A change is a row on its way to the groups.
type change struct {
	row     *control.Row
	version uint64
	former  uint32 // the owner before the change, who has to act on it as the new one has
}

func rowOf(s *record.Service) *control.Row {
	return &control.Row{Service: s.Id, Address: s.Address, Owner: s.Owner, Epoch: s.Epoch, Module: s.Module, Deleted: s.Deleted, Access: accessOf(s), Revivals: s.Revivals, Owners: s.Owners, Class: classInRow(s)}
}

// publish makes a changed service part of the current version, and returns the row that will be sent.
func (r *Registry) publish(s *record.Service, former uint32) *control.Row {
	if s.Migration != 0 && (s.Deleted || s.Owner != former) {
		r.refuseMigration(s, "the service was deleted, or its group was lost, before its migration had ended")
	}
	edit := s.Version != 0 && s.Version != r.state.Version && s.Owner == former && !s.Deleted
	s.Version, r.group(former).OwnedUntil = r.state.Version, r.state.Version
	deed := r.grantDeed(s, former)
	r.addToHistory(s, edit)
	r.records.Put(record.Key(record.ServiceKeys, uint64(s.Id)), s)
	r.use.Update(s)
	row := rowOf(s)
	if row.Deed = deed; s.Migration != 0 {
		row.Module = nil
	}
	r.unsent = append(r.unsent, change{row: row, version: s.Version, former: former})
	return row
}

// sendRows tells every group what has changed. A group that has long been away is sent only the rows that
// it has to act on, and the rest when it is back, so that its stream stays bounded.
func (r *Registry) sendRows() {
	if len(r.unsent) == 0 {
		return
	}
	forOthers := make([][]byte, len(r.unsent))
	for i, c := range r.unsent {
		forOthers[i] = encodeForOthers(c.row)
	}
	rows := make([][]byte, 0, len(r.unsent))
	for _, g := range r.state.Groups {
		if g.Retired {
			continue
		}
		if g.MissedFrom == 0 && r.backedUp(g.Id) {
			g.MissedFrom = r.unsent[0].version
		}
		awaited := false
		for i, c := range r.unsent {
			switch {
			case g.Id == c.row.Owner:
				rows, awaited = append(rows, control.EncodeRow(c.row)), true
			case g.Id == c.former || g.MissedFrom == 0:
				// Nobody waits for a third group to hear of a move: the source forwards its calls meanwhile.
				rows, awaited = append(rows, forOthers[i]), awaited || g.Id == c.former || c.row.Move == 0
			}
		}
		r.tellRows(g.Id, rows, awaited)
		rows = rows[:0]
	}
	r.unsent = nil
}

// sendMissedRows brings a group's table up to date.
func (r *Registry) sendMissedRows(g *record.Group) {
	if r.sendRows(); g.MissedFrom != 0 {
		r.sendTable(g.Id, g.MissedFrom)
		g.MissedFrom = 0
	}
}

// sendTable tells a group the rows of others' services that have changed since a version, the quotas, and the losses.
func (r *Registry) sendTable(group uint32, from uint64) {
	var rows [][]byte
	for _, s := range r.services {
		if s.Version >= from && s.Owner != group {
			rows = append(rows, encodeForOthers(rowOf(s)))
		}
	}
	r.tellRows(group, rows, true)
	r.sendQuotas(group)
	r.tellLosses(group)
}

// encodeForOthers leaves out what only the owner needs. The module's hash would be most of the row.
func encodeForOthers(row *control.Row) []byte {
	return control.EncodeRow(&control.Row{
		Service: row.Service, Address: row.Address, Owner: row.Owner, Epoch: row.Epoch, Deleted: row.Deleted, Move: row.Move, Access: row.Access, Revivals: row.Revivals,
		Owners: row.Owners, Class: row.Class,
	})
}

func (r *Registry) tellRows(group uint32, rows [][]byte, urgent bool) {
	for len(rows) > 0 {
		n, most := 1, r.limits.RowsPerMessage.Clamp(len(rows))
		for size := len(rows[0]); n < most && size+len(rows[n]) <= grid.MaxFrameBytes/16; n++ { // one row is far less, even with a plan
			size += len(rows[n])
		}
		if r.env.Streams.Send(grid.GroupID(group), control.EncodeRows(r.state.Version, rows[:n])); urgent {
			r.env.Streams.Hurry(grid.GroupID(group))
		}
		rows = rows[n:]
	}
}

// live returns the service at an address, unless it has been deleted.
func (r *Registry) live(address string) (*record.Service, error) {
	s, ok := r.addresses.Get(address)
	if !ok {
		return nil, r.whyNoService(address)
	}
	return ifLive(s, address)
}

// ifLive takes nil for an address that has no service.
func ifLive(s *record.Service, address string) (*record.Service, error) {
	switch {
	case s == nil:
		return nil, notFound("there is no service at %.*q", grid.MaxAddressBytes, address)
	case s.Deleted:
		return nil, notFound("%q has been deleted", address)
	}
	return s, nil
}

// unmoved returns the service at an address, unless it has been deleted or is in a move that is more than staged.
func (r *Registry) unmoved(address string) (*record.Service, error) {
	s, err := r.live(address)
	if err != nil {
		return nil, err
	}
	if m := r.moves.Of(s.Id); m != nil && !m.View.Staged {
		return nil, conflict("%q is in move %d, to group %d: wait for that to end, or cancel it", address, m.View.Id, m.View.Destination)
	}
	return s, nil
}

// still is unmoved, unless the service's owner has yet to decide an upgrade or a deletion.
func (r *Registry) still(address string) (*record.Service, error) {
	s, err := r.unmoved(address)
	if err != nil {
		return nil, err
	}
	if err := r.checkUndeleted(s); err != nil {
		return nil, err
	} else if s.Migration != 0 {
		return nil, conflict("%q is being upgraded: wait for its migration to end", address)
	}
	return s, nil
}

func (r *Registry) describe(s *record.Service) *apiv1.Service {
	described := &apiv1.Service{
		Address: s.Address, Id: s.Id, Group: s.Owner, Epoch: s.Epoch, Module: s.Module, Deleted: s.Deleted,
		Pinned: r.services[s.Id-1].Pinned, Tenant: s.Tenant, Audience: s.Audience, Revivals: s.Revivals, Class: sizeOfClass(s),
		HistoryUnknown: s.Class != nil && !r.knowsHistory(s),
	}
	if v := r.moves.Of(s.Id).GetView(); v.GetStaged() {
		described.StagedMove = v.Id
	} else {
		described.Move = v.GetId()
	}
	return described
}

// where is given the service that has the address now, or nil.
func (r *Registry) where(q *apiv1.WhereRequest, now *record.Service) (*apiv1.WhereResponse, error) {
	s, err := ifLive(now, q.Address)
	version := r.state.Version
	if q.AtVersion != nil {
		version = q.GetAtVersion()
		s, err = r.asOf(now, q.Address, version)
	}
	if err != nil {
		return nil, err
	}
	where := &apiv1.WhereResponse{Group: s.Owner, Epoch: s.Epoch, Version: version, Service: r.describe(s)}
	if version < now.EditsFrom {
		where.DetailsForgotten, where.Service.Module, where.Service.Audience = true, nil, nil
	}
	return where, nil
}

func (r *Registry) asOf(now *record.Service, address string, version uint64) (*record.Service, error) {
	if version > r.state.Version {
		return nil, invalid("there is no version %d yet: the table is at %d", version, r.state.Version)
	}
	if now != nil {
		for then := range record.Each[record.Service](r.records, record.Key(record.HistoryKeys, uint64(now.Id)), historyKey(now.Id, version)) {
			if !then.Deleted {
				return then, nil
			}
			break
		}
	}
	return nil, notFound("there was no service at %.*q in version %d", grid.MaxAddressBytes, address, version)
}

func (r *Registry) pin(c *request.Command, p *apiv1.PinRequest) error {
	var services []*record.Service
	for _, address := range slices.Compact(slices.Sorted(slices.Values(p.Addresses))) {
		live := slices.DeleteFunc(slices.Clone(r.named(address)), (*record.Service).GetDeleted)
		if len(live) == 0 {
			_, err := r.live(r.placeOf(address))
			return err
		}
		services = append(services, live...)
	}
	for _, s := range services {
		if err := checkAsOf(c, s.PinnedAsOf, "%q", s.Address); err != nil && s.Pinned != p.Pinned {
			return err
		}
	}
	for _, s := range services {
		s.Pinned, s.PinnedAsOf = p.Pinned, max(s.PinnedAsOf, c.AsOf)
		r.records.Put(record.Key(record.ServiceKeys, uint64(s.Id)), s)
	}
	r.unstageForAutopilot(nil)
	action := "unpin"
	if p.Pinned {
		action = "pin"
	}
	r.audit(c, 0, action, "%s", some(len(p.Addresses), func(i int) string { return p.Addresses[i] }))
	return nil
}
