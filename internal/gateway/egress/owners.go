package egress

import (
	"slices"
	"unicode/utf8"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// No single group is believed about a service that it hasn't had. Or one stolen key could send any tenant's requests, with its secrets.
// So the first offer of a service from a group waits until that service's row shows the group as its owner.

// An origin is what an offer says of where it comes from.
type origin struct {
	group   grid.GroupID
	service grid.ServiceID
	address string
	tenant  string
}

func (o origin) matches(row *control.Row) bool {
	return row != nil && o == origin{grid.GroupID(row.Owner), grid.ServiceID(row.Service), row.Address, row.Access.GetTenant()}
}

// owners has the origins that are proven, and the jobs that wait for that.
type owners struct {
	proven map[origin]bool
	// unproven jobs are looked up in batches: first in the groups' tables, and if those differ, as just after a move, in the registry's.
	unproven [2][]*job
	asking   [2]bool
}

const fromGroups, fromRegistry = 0, 1

func (s *Sender) prove(j *job) {
	switch {
	case s.owners.proven[j.origin]:
		s.vet(j)
	case len(j.origin.address) > grid.MaxAddressBytes || !utf8.ValidString(j.origin.address):
		s.decline(j)
	default:
		s.owners.unproven[fromGroups] = append(s.owners.unproven[fromGroups], j)
	}
}

// findOwners ends each of the lane's functions.
func (s *Sender) findOwners() {
	for source, jobs := range s.owners.unproven {
		if len(jobs) == 0 || s.owners.asking[source] {
			continue
		}
		s.owners.unproven[source], s.owners.asking[source] = nil, true
		var addresses []string
		for _, j := range jobs {
			addresses = append(addresses, j.origin.address)
		}
		slices.Sort(addresses)
		s.cfg.Router.FindRows(slices.Compact(addresses), source == fromRegistry, func(rows map[string]*control.Row) {
			s.do(func() { s.takeRows(source, jobs, rows) })
		})
	}
}

func (s *Sender) takeRows(source int, jobs []*job, rows map[string]*control.Row) {
	o := &s.owners
	if o.asking[source] = false; s.limits.ProvenOrigins.Reached(len(o.proven)) {
		clear(o.proven)
	}
	for _, j := range jobs {
		switch {
		case j.state != proving:
		case o.proven[j.origin] || j.origin.matches(rows[j.origin.address]):
			o.proven[j.origin] = true
			s.vet(j)
		case source == fromGroups:
			o.unproven[fromRegistry] = append(o.unproven[fromRegistry], j)
		default:
			s.decline(j) // if the service has only moved on, its new group offers the request again
		}
	}
}
