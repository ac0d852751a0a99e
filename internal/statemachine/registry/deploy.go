package registry

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/migrations"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/diskspace"
)

// deploy creates all of its services in one version, or none.
func (r *Registry) deploy(c *request.Command, d *apiv1.DeployRequest) (*apiv1.DeployResponse, []uint32, error) {
	module := d.Module.Hash
	services, class, err := newServices(c, d)
	if err := cmp.Or(err, vetOwners(c, services)); err != nil {
		return nil, nil, err
	}
	if begun := r.begunImport(c, services, class); begun != nil {
		return r.resumeImport(begun, module)
	}
	if err := r.vetNewServices(c, services, class, module); err != nil {
		return nil, nil, err
	}
	if len(services) > 0 {
		if err := cmp.Or(r.vetAddressShare(c, len(services)), r.vetModuleShare(c, module, nil)); err != nil {
			return nil, nil, err
		}
	}
	places, err := r.place(c, services, module, class != nil)
	if err != nil {
		return nil, nil, err
	}
	owners := slices.Compact(slices.Sorted(slices.Values(places)))
	if err := cmp.Or(r.requireModule(module, owners), r.vetPrefixes(c, services)); err != nil {
		return nil, nil, err
	}
	if len(services) == 0 {
		return &apiv1.DeployResponse{Module: module}, nil, nil
	}
	r.state.Version++
	response := &apiv1.DeployResponse{Module: module, Version: r.state.Version}
	var created []*record.Service
	for i, wanted := range services {
		s := &record.Service{Id: uint32(len(r.services) + 1), Address: wanted.Address, Owner: places[i], Epoch: 1, Module: module, Creator: ownerOf(c, wanted)}
		s.Tenant, s.Class = r.tenantAt(s.Address), class
		r.services = append(r.services, s)
		if wanted.Importing {
			s.Export, s.UnnamedImport = wanted.Export, wanted.Export == ""
		}
		if wanted.Importing && class == nil {
			s.ImportedRuns = slices.Clone(r.latestRuns(wanted.Migrated))
			s.Migrated = slices.Clone(s.ImportedRuns)
		}
		r.addresses.Set(s.Address, s)
		r.group(s.Owner).Services++
		created = append(created, s)
	}
	if class != nil && !services[0].Importing {
		h := migrations.New()
		h.Record(module, nil)
		r.beginHistory(created[0], h)
	}
	for i, s := range created {
		row := r.publish(s, s.Owner)
		if row.Importing = services[i].Importing; row.Importing {
			row.InForce = r.bornWith(s)
		}
		response.Services = append(response.Services, r.describeNew(s))
	}
	r.audit(c, 0, "deploy", "module %.6x: %s", module, some(len(services), func(i int) string { return services[i].Address }))
	return response, owners, nil
}

// begunImport returns the service or the partitions that an earlier try of the same import has made, unless they are not where they are
// wanted, and no revival has taken them elsewhere.
func (r *Registry) begunImport(c *request.Command, services []*apiv1.NewService, class *apiv1.Class) (begun []*record.Service) {
	if len(services) != 1 && class == nil {
		return nil
	}
	for _, wanted := range services {
		s, err := r.live(wanted.Address)
		if err != nil || !wanted.Importing || s.Export == "" || s.Export != wanted.Export || !proto.Equal(s.Class, class) {
			return nil
		}
		misplaced := wanted.Group != nil && wanted.GetGroup() != s.Owner && s.Revivals == 0
		own := c.Operator && s.Creator == ownerOf(c, wanted) || !c.Operator && owns(c, s) // another's could have any code, and is theirs to export
		if misplaced || !own {
			return nil
		}
		begun = append(begun, s)
	}
	return begun
}

func (r *Registry) resumeImport(begun []*record.Service, module []byte) (*apiv1.DeployResponse, []uint32, error) {
	response, owners := new(apiv1.DeployResponse), []uint32(nil)
	for _, s := range begun {
		if s.Revivals > 0 && string(s.Module) != string(module) {
			return nil, nil, conflict("%q has been upgraded since it was imported, so its code may not fit the export's data. If its revival has left it "+
				"waiting for this import, first upgrade it to module %x. Afterwards repeat the later upgrades", s.Address, module)
		}
		response.Module, response.Version = s.Module, max(response.Version, s.Version)
		response.Services, owners = append(response.Services, r.describeNew(s)), append(owners, s.Owner)
	}
	return response, slices.Compact(slices.Sorted(slices.Values(owners))), nil
}

func (r *Registry) vetNewServices(c *request.Command, services []*apiv1.NewService, class *apiv1.Class, module []byte) error {
	switch {
	case r.limits.MaxBatch.Exceeded(len(services)):
		return invalid("deploy at most %d services at a time", r.limits.MaxBatch.Get())
	case r.limits.MaxServices.Exceeded(len(r.services) + len(services)):
		return request.Refuse(request.Response_FULL, "a grid has room for %d addresses", r.limits.MaxServices.Get())
	}
	if err := r.vetDisks(diskspace.Growth, 0); err != nil && len(services) > 0 {
		return err
	}
	seen, byTenant := make(map[string]bool, len(services)), map[string]int{}
	for _, s := range services {
		foreign, err := r.checkPrefix(c, s.Address)
		if err != nil {
			return err
		}
		tenant := r.tenantAt(s.Address)
		if foreign {
			tenant = ""
		}
		switch {
		case s.Tenant != "" && s.Tenant != tenant:
			return conflict("%q would not belong to the tenant %.64q: create that first, or choose another address", s.Address, s.Tenant)
		case len(s.Export) > maxNameBytes:
			return invalid("an export's name has at most %d bytes", maxNameBytes)
		case seen[s.Address]:
			return invalid("%q is named twice", s.Address)
		}
		if err := r.vetName(s.Address, class, foreign); err != nil {
			return err
		}
		seen[s.Address] = true
		byTenant[tenant]++
	}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		if err := r.checkQuotasFor(tenant, byTenant[tenant], module, nil); err != nil {
			return err
		}
	}
	return nil
}

// place returns a group for each service: the one that it names, or else the emptiest of the largest that isn't down and has room for the module.
// A smaller group never stands in for those, since nobody would notice that the service has fewer copies than others.
func (r *Registry) place(c *request.Command, services []*apiv1.NewService, module []byte, partitions bool) ([]uint32, error) {
	largest := r.largestSize(nil)
	open, room := r.openGroups(largest), r.roomFor(c, nil)
	if up := slices.DeleteFunc(slices.Clone(open), func(g *record.Group) bool { return slices.Contains(c.Down, g.Id) }); len(up) > 0 {
		open = up
	}
	named := make([]*record.Group, len(services))
	for i, s := range services {
		if s.Group != nil {
			if err := r.takesServices(s.GetGroup()); err != nil {
				return nil, err
			}
			named[i] = r.group(s.GetGroup())
		}
	}
	room.Avoid, room.Evenly = c.Avoid, partitions
	places, err := room.Place(named, open, module)
	if refusal, ok := errors.AsType[*request.Refusal](err); ok && slices.Contains(named, nil) &&
		slices.ContainsFunc(r.openGroups(0), func(g *record.Group) bool { return r.size(g) < largest }) {
		err = request.Refuse(refusal.Code, "%v. Groups of fewer than %d replicas get a service only if you name them", err, largest)
	}
	return places, err
}

func (r *Registry) upgrade(c *request.Command, u *apiv1.UpgradeRequest) (*apiv1.UpgradeResponse, []uint32, error) {
	if err := r.mayChange(c, u.Address); err != nil {
		return nil, nil, err
	}
	s, err := r.still(u.Address)
	if err != nil {
		return nil, nil, err
	}
	if u.Revivals != 0 && u.Revivals != s.Revivals {
		return nil, nil, conflict(grid.RevivedAgain)
	}
	if err := cmp.Or(checkAsOf(c, s.ModuleAsOf, "%q", s.Address), r.vetDisks(diskspace.ClientCall, 0), r.vetModuleShare(c, u.Module.Hash, s)); err != nil {
		return nil, nil, err
	}
	// A revival must give a service the code of its backup, and its operator then repeat the upgrades since.
	revived := c.Operator && s.Revivals > 0
	if err := r.checkQuotasFor(s.Tenant, 0, u.Module.Hash, s); err != nil && !revived {
		return nil, nil, err
	}
	room := r.roomFor(c, s)
	room.Revival = revived && u.Revival
	if err := room.VetModule(r.group(s.Owner), u.Module.Hash); err != nil {
		return nil, nil, err
	}
	owners := []uint32{s.Owner}
	if err := r.requireModule(u.Module.Hash, owners); err != nil {
		return nil, nil, err
	}
	if err := vetMissed(s, u.Missed); err != nil {
		return nil, nil, err
	}
	if err := r.adoptHistory(s, u.History); err != nil {
		return nil, nil, err
	}
	var plan migrations.Plan
	switch {
	case s.Class == nil && u.InForce != nil:
		err = invalid("only a partition of a class has migrations in force")
	case s.Class == nil || forRevival(s, u):
	case r.knowsHistory(s):
		plan, err = r.planUpgrade(s, u)
	default:
		err = r.vetWithoutHistory(s, u)
	}
	if err != nil {
		return nil, nil, err
	}
	switch {
	case hasMigrated(s, u) && !bytes.Equal(s.Module, u.Module.Hash):
		return nil, nil, conflict("nothing was changed, since %s", grid.MigratedAlready(u.Migration))
	case u.Migration != "" && !hasMigrated(s, u) || len(u.Missed) > 0 && !r.knowsHistory(s):
		return nil, nil, cmp.Or(r.vetMigration(s, u), errMigrateFirst)
	}
	return r.switchModule(c, s, nil, plan), owners, nil
}

func (r *Registry) switchModule(c *request.Command, s *record.Service, ran *control.Migrated, plan migrations.Plan) *apiv1.UpgradeResponse {
	u, previous := c.GetUpgrade(), s.Module
	repeated, inForce := hasMigrated(s, u), r.notePlan(s, u, plan)
	r.noteMigrations(s, u, ran)
	r.moves.Unstage(s.Id, "the service was upgraded")
	r.audit(c, 0, "upgrade", "%s from module %.6x to %.6x", s.Address, s.Module, u.Module.Hash)
	r.state.Version++
	s.Upgraded, s.ModuleAsOf = r.state.Version, max(s.ModuleAsOf, c.AsOf)
	noteOperator(c, s)
	s.Module, r.untidied = u.Module.Hash, append(r.untidied, s.Owner)
	r.publish(s, s.Owner).InForce = inForce
	return &apiv1.UpgradeResponse{Service: r.describe(s), Version: r.state.Version, PreviousModule: previous, MigratedBefore: repeated}
}

// delete leaves the service its owner, which goes on rejecting the calls that reach it.
//
// A move that is committed doesn't stand in the way. Its destination is the owner, and if that is gone for good, the
// move ends only when the group is retired, for which it must have no services.
func (r *Registry) delete(c *request.Command, q *apiv1.DeleteRequest) (*apiv1.DeleteResponse, []uint32, error) {
	address, conditional := cmp.Or(q.GetAddress(), q.GetExported().GetAddress()), q.GetExported() != nil
	if conditional && q.Address != "" {
		return nil, nil, invalid("give an address or an exported service, but not both")
	}
	if err := r.mayChange(c, address); err != nil {
		return nil, nil, err
	}
	s, err := r.live(address)
	if err == nil && conditional {
		_, err = r.still(address)
	} else if err == nil && r.moves.Of(s.Id) != nil && moves.Undecided(r.moves.Of(s.Id)) {
		_, err = r.unmoved(address)
	}
	if err == nil {
		err = checkAsOf(c, max(s.PinnedAsOf, yieldsTo(c, s, s.ModuleAsOf), s.OrderedAsOf), "%q", address)
	}
	if err != nil {
		return nil, nil, err
	}
	if conditional {
		return nil, nil, cmp.Or(checkAsOf(c, s.ExportedAsOf, "the export of %q", address), errMigrateFirst)
	}
	return r.markDeleted(c, s), []uint32{s.Owner}, nil
}

func (r *Registry) markDeleted(c *request.Command, s *record.Service) *apiv1.DeleteResponse {
	r.moves.Unstage(s.Id, "the service was deleted")
	r.audit(c, 0, "delete", "%s", s.Address)
	r.state.Version++
	s.Deleted, s.Pinned, r.untidied = true, false, append(r.untidied, s.Owner)
	r.group(s.Owner).Services--
	r.dropHistory(s)
	r.publish(s, s.Owner)
	return &apiv1.DeleteResponse{Version: r.state.Version}
}

// some names the first few of n things.
func some(n int, name func(i int) string) string {
	const few = 5
	if n == 0 {
		return "nothing"
	}
	names := make([]string, min(n, few))
	for i := range names {
		names[i] = name(i)
	}
	if n > few {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), n-few)
	}
	return strings.Join(names, ", ")
}
