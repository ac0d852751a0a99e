package registry

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/moves"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/diskspace"
)

// deploy creates all of its services in one version, or none.
func (r *Registry) deploy(c *request.Command, d *apiv1.DeployRequest) (*apiv1.DeployResponse, []uint32, error) {
	module := d.Module.Hash
	if err := vetOwners(c, d.Services); err != nil {
		return nil, nil, err
	}
	if s := r.begunImport(d); s != nil && (c.Operator && s.Creator == ownerOf(c, d.Services[0]) || !c.Operator && owns(c, s)) { // another's could have any code, and is theirs to export
		if s.Revivals > 0 && string(s.Module) != string(module) {
			return nil, nil, conflict("%q has been upgraded since it was imported, so its code may not fit the export's data. If its revival has left it "+
				"waiting for this import, first upgrade it to module %x. Afterwards repeat the later upgrades", s.Address, module)
		}
		return &apiv1.DeployResponse{Module: s.Module, Version: s.Version, Services: []*apiv1.Service{r.describeNew(s)}}, []uint32{s.Owner}, nil
	}
	if err := r.vetNewServices(c, d); err != nil {
		return nil, nil, err
	}
	if len(d.Services) > 0 {
		if err := cmp.Or(r.vetAddressShare(c, len(d.Services)), r.vetModuleShare(c, module, nil)); err != nil {
			return nil, nil, err
		}
	}
	places, err := r.place(c, d.Services, module)
	if err != nil {
		return nil, nil, err
	}
	owners := slices.Compact(slices.Sorted(slices.Values(places)))
	if err := cmp.Or(r.requireModule(module, owners), r.vetPrefixes(c, d.Services)); err != nil {
		return nil, nil, err
	}
	if len(d.Services) == 0 {
		return &apiv1.DeployResponse{Module: module}, nil, nil
	}
	r.state.Version++
	response := &apiv1.DeployResponse{Module: module, Version: r.state.Version}
	for i, wanted := range d.Services {
		s := &record.Service{Id: uint32(len(r.services) + 1), Address: wanted.Address, Owner: places[i], Epoch: 1, Module: module, Creator: ownerOf(c, wanted)}
		s.Tenant = r.tenantAt(s.Address)
		r.services = append(r.services, s)
		if wanted.Importing {
			s.Export, s.UnnamedImport = wanted.Export, wanted.Export == ""
		}
		r.addresses.Set(s.Address, s)
		r.group(s.Owner).Services++
		r.publish(s, s.Owner).Importing = wanted.Importing
		response.Services = append(response.Services, r.describeNew(s))
	}
	r.audit(c, 0, "deploy", "module %.6x: %s", module, some(len(d.Services), func(i int) string { return d.Services[i].Address }))
	return response, owners, nil
}

// begunImport returns the service that an earlier try of the same import has made, unless that is not where it is wanted,
// and no revival has taken it elsewhere.
func (r *Registry) begunImport(d *apiv1.DeployRequest) *record.Service {
	if len(d.Services) != 1 {
		return nil
	}
	wanted := d.Services[0]
	s, err := r.live(wanted.Address)
	if err != nil || !wanted.Importing || s.Export == "" || s.Export != wanted.Export || wanted.Group != nil && wanted.GetGroup() != s.Owner && s.Revivals == 0 {
		return nil
	}
	return s
}

func (r *Registry) vetNewServices(c *request.Command, d *apiv1.DeployRequest) error {
	switch {
	case r.limits.MaxBatch.Exceeded(len(d.Services)):
		return invalid("deploy at most %d services at a time", r.limits.MaxBatch.Get())
	case r.limits.MaxServices.Exceeded(len(r.services) + len(d.Services)):
		return request.Refuse(request.Response_FULL, "a grid has room for %d addresses", r.limits.MaxServices.Get())
	}
	if err := r.vetDisks(diskspace.Growth, 0); err != nil && len(d.Services) > 0 {
		return err
	}
	seen, byTenant := make(map[string]bool, len(d.Services)), map[string]int{}
	for _, s := range d.Services {
		foreign, err := r.checkPrefix(c, s.Address)
		if err != nil {
			return err
		}
		tenant := r.tenantAt(s.Address)
		old, taken := r.addresses.Get(s.Address)
		if foreign {
			tenant, taken = "", false
		}
		switch {
		case !validAddress(s.Address):
			return invalid("%.*q is not an address: use up to %d letters, digits and . _ - :", grid.MaxAddressBytes, s.Address, grid.MaxAddressBytes)
		case s.Address == tenant+":" && s.Address != ":":
			return invalid("%q is only a tenant's prefix: add a name", s.Address)
		case s.Tenant != "" && s.Tenant != tenant:
			return conflict("%q would not belong to the tenant %.64q: create that first, or choose another address", s.Address, s.Tenant)
		case len(s.Export) > maxNameBytes:
			return invalid("an export's name has at most %d bytes", maxNameBytes)
		case seen[s.Address]:
			return invalid("%q is named twice", s.Address)
		case taken && old.Deleted:
			return request.Refuse(request.Response_EXISTS, "%q was deleted, and an address is never used again: choose another", s.Address)
		case taken:
			return request.Refuse(request.Response_EXISTS, "%q exists, on group %d: upgrade it, or choose another address", s.Address, old.Owner)
		}
		seen[s.Address] = true
		byTenant[tenant]++
	}
	for _, tenant := range slices.Sorted(maps.Keys(byTenant)) {
		if err := r.checkQuotasFor(tenant, byTenant[tenant], d.Module.Hash, nil); err != nil {
			return err
		}
	}
	return nil
}

// validAddress allows what needs no escaping as part of a URL's path.
func validAddress(address string) bool {
	return len(address) <= grid.MaxAddressBytes && strings.Trim(address, ".") != "" && !strings.ContainsFunc(address, func(c rune) bool {
		return !('a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' || strings.ContainsRune("._-:", c))
	})
}

// place returns a group for each service: the one that it names, or else the emptiest that isn't down and has room for the module.
func (r *Registry) place(c *request.Command, services []*apiv1.NewService, module []byte) ([]uint32, error) {
	open, room := r.openGroups(), r.roomFor(c, nil)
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
	return room.Place(named, open, module)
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
	if u.Migration != "" && !hasMigrated(s, u) {
		return nil, nil, cmp.Or(r.vetMigration(s, u), errMigrateFirst)
	}
	return r.switchModule(c, s, nil), owners, nil
}

func (r *Registry) switchModule(c *request.Command, s *record.Service, ran *control.Migrated) *apiv1.UpgradeResponse {
	u, previous := c.GetUpgrade(), s.Module
	repeated := hasMigrated(s, u)
	r.noteMigrations(s, u, ran)
	r.moves.Unstage(s.Id, "the service was upgraded")
	r.audit(c, 0, "upgrade", "%s from module %.6x to %.6x", s.Address, s.Module, u.Module.Hash)
	r.state.Version++
	s.Upgraded, s.ModuleAsOf = r.state.Version, max(s.ModuleAsOf, c.AsOf)
	noteOperator(c, s)
	s.Module, r.untidied = u.Module.Hash, append(r.untidied, s.Owner)
	r.publish(s, s.Owner)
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
	if err == nil && (conditional || s.Migration == 0 && r.moves.Of(s.Id) != nil && moves.Undecided(r.moves.Of(s.Id))) {
		_, err = r.still(address)
	}
	if err == nil {
		err = checkAsOf(c, max(s.PinnedAsOf, yieldsTo(c, s, s.ModuleAsOf), s.OrderedAsOf), "%q", address)
	}
	if err != nil {
		return nil, nil, err
	}
	if conditional {
		return nil, nil, errMigrateFirst
	}
	return r.markDeleted(c, s), []uint32{s.Owner}, nil
}

func (r *Registry) markDeleted(c *request.Command, s *record.Service) *apiv1.DeleteResponse {
	r.moves.Unstage(s.Id, "the service was deleted")
	r.audit(c, 0, "delete", "%s", s.Address)
	r.state.Version++
	s.Deleted, s.Pinned, r.untidied = true, false, append(r.untidied, s.Owner)
	r.group(s.Owner).Services--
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
