package registry

import (
	"cmp"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A service belongs to a subject, which may upgrade, export and delete it. Its record names that subject as the creator.
// One at a tenant's address belongs to all of that tenant: see owns.

// ownerOf returns the subject that a new service will belong to.
func ownerOf(c *request.Command, s *apiv1.NewService) string { return cmp.Or(s.Owner, c.Subject) }

// vetOwners lets only an operator give a new service to someone else.
func vetOwners(c *request.Command, services []*apiv1.NewService) error {
	for _, s := range services {
		switch {
		case len(s.Owner) > maxNameBytes:
			return invalid("a subject has at most %d bytes", maxNameBytes)
		case ownerOf(c, s) != c.Subject && !c.Operator:
			return request.Refuse(request.Response_FORBIDDEN, "only an operator may give a service to %q", s.Owner)
		}
	}
	return nil
}

// describeNew is describe for the answer to a deploy. An import is told the owner, which its file may have chosen.
func (r *Registry) describeNew(s *record.Service) *apiv1.Service {
	described := r.describe(s)
	if s.Export != "" {
		described.Owner = s.Creator
	}
	return described
}

// whereToChange is where for a caller that must be allowed to change the service.
func (r *Registry) whereToChange(c *request.Command, q *apiv1.WhereRequest) (*apiv1.WhereResponse, error) {
	if err := r.mayChange(c, q.Address); err != nil {
		return nil, err
	}
	where, err := r.whereFor(c, q)
	if err != nil {
		return nil, err
	}
	s := r.services[where.Service.Id-1]
	if s.Tenant == "" { // elsewhere, a tenant's subject would be someone else
		where.Service.Owner = s.Creator
	}
	where.Service.Class = s.Class
	return where, nil
}

// whereToExport keeps an export from replacing the file for which a service is then deleted. That deletion compares only digests, and
// data can change and change back. So no export begins while one waits for the owner, and none that is delayed passes a later export.
func (r *Registry) whereToExport(c *request.Command, q *apiv1.WhereRequest) (*apiv1.WhereResponse, error) {
	where, err := r.whereToChange(c, q)
	if err != nil {
		return nil, err
	}
	s := r.services[where.Service.Id-1]
	if err := r.checkUndeleted(s); err != nil {
		return nil, err
	}
	s.ExportedAsOf = r.env.Index
	r.records.Put(record.Key(record.ServiceKeys, uint64(s.Id)), s)
	return where, nil
}

// checkUndeleted refuses a service whose owner has yet to decide its deletion.
func (r *Registry) checkUndeleted(s *record.Service) error {
	if s.Migration != 0 && r.migrationOf(s).Migration.GetDelete() != nil {
		return conflict("%q is being deleted, if it is as it was exported: keep that file, and wait for group %d to answer", s.Address, s.Owner)
	}
	return nil
}
