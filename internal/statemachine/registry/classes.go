package registry

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A class has no record of its own, but for its migrations. Its partitions are services, and each says how many there are, and what secret keys their hash.
// They are made in one version. All else is done to each by itself, so an upgrade or a deletion that was cut short is simply repeated.
// Classes and services share their names.

// newServices returns those that a deploy asks for, and their class or nil.
func newServices(c *request.Command, d *apiv1.DeployRequest) ([]*apiv1.NewService, *apiv1.Class, error) {
	if d.Class == nil {
		return d.Services, nil, nil
	}
	wanted := d.Class.GetPartition()
	class := &apiv1.Class{Partitions: cmp.Or(d.Class.Partitions, grid.DefaultPartitions), Secret: c.ClassSecret}
	if wanted.GetImporting() {
		class.Secret = d.Class.Secret
	}
	switch err := grid.CheckClass(wanted.GetAddress()); {
	case err != nil:
		return nil, nil, invalid("%v", err)
	case len(d.Services) > 0:
		return nil, nil, invalid("deploy a class or services, but not both")
	case class.Partitions > grid.MaxPartitions:
		return nil, nil, invalid("a class has from 1 to %d partitions", grid.MaxPartitions)
	case len(class.Secret) != grid.ClassSecretBytes || len(d.Class.Secret) > 0 && !wanted.Importing:
		return nil, nil, invalid("only an import gives a class its secret, which has %d bytes and is in the export", grid.ClassSecretBytes)
	}
	partitions := make([]*apiv1.NewService, class.Partitions)
	for i := range partitions {
		partitions[i] = proto.CloneOf(wanted)
		partitions[i].Address = grid.PartitionAddress(wanted.Address, i)
		if groups := d.Class.Groups; len(groups) > 0 {
			partitions[i].Group = &groups[i%len(groups)]
		}
	}
	return partitions, class, nil
}

// vetName checks the name of a new service, or of a new partition's class.
func (r *Registry) vetName(address string, class *apiv1.Class, foreign bool) error {
	name := address
	if class != nil {
		name, _ = grid.ClassOf(address)
	}
	if err := grid.CheckAddress(name); err != nil {
		return invalid("%v", err)
	} else if foreign {
		return nil
	}
	if tenant := r.tenantAt(name); tenant != "" && name == tenant+":" {
		return invalid("%q is only a tenant's prefix: add a name", name)
	}
	switch old, taken := r.addresses.Get(name); {
	case taken && old.Deleted:
		return request.Refuse(request.Response_EXISTS, "%q was deleted, and an address is never used again: choose another", name)
	case taken:
		return request.Refuse(request.Response_EXISTS, "%q exists, on group %d: upgrade it, or choose another address", name, old.Owner)
	case r.class(name) == nil:
		return nil
	case !slices.ContainsFunc(r.partitions(name), func(s *record.Service) bool { return s.Deleted }):
		return request.Refuse(request.Response_EXISTS, "%q exists, as a class: upgrade it, or choose another name", name)
	case slices.ContainsFunc(r.partitions(name), func(s *record.Service) bool { return !s.Deleted }):
		return request.Refuse(request.Response_EXISTS, "the class %q is partly deleted, and a name is never used again: delete the rest, and choose another", name)
	}
	return request.Refuse(request.Response_EXISTS, "the class %q was deleted, and a name is never used again: choose another", name)
}

// class returns nil if no class has had the name.
func (r *Registry) class(name string) *apiv1.Class {
	first, _ := r.addresses.Get(grid.PartitionAddress(name, 0))
	return first.GetClass()
}

// partitions returns all of a class's, in order, or none.
func (r *Registry) partitions(class string) []*record.Service {
	first, ok := r.addresses.Get(grid.PartitionAddress(class, 0))
	if !ok {
		return nil
	}
	return r.services[first.Id-1:][:first.Class.Partitions]
}

// placeOf returns the address of an instance's partition. It returns any other address as it is.
func (r *Registry) placeOf(address string) string {
	name, key, isInstance := grid.CutInstance([]byte(address))
	if !isInstance || grid.CheckKey(key) != nil {
		return address
	}
	class := r.class(string(name))
	if class == nil {
		return address
	}
	return grid.PartitionAddress(string(name), grid.HashKey(class.Secret, key).Partition(class.Partitions))
}

// named returns the services that an address stands for in a list: a service, an instance's partition, or all of a class.
func (r *Registry) named(address string) []*record.Service {
	if s, ok := r.addresses.Get(r.placeOf(address)); ok {
		return []*record.Service{s}
	}
	return r.partitions(address)
}

// whyNoService explains an address that has no row, to one who may see what has that name.
func (r *Registry) whyNoService(address string) error {
	name, key, isInstance := grid.CutInstance([]byte(address))
	switch class := r.class(string(name)); {
	case class == nil:
		_, err := ifLive(nil, address)
		return err
	case !isInstance:
		return invalid("%q is a class: name an instance, such as %s@KEY, or a partition, from %[2]s#0 to %[2]s#%d", name, name, class.Partitions-1)
	case grid.CheckKey(key) != nil:
		return invalid("%v", grid.CheckKey(key))
	}
	return invalid("%q is an instance, and this can only be done to its whole class", address)
}

// sizeOfClass returns what anyone who may see a partition is told of its class, or nil.
func sizeOfClass(s *record.Service) *apiv1.Class {
	if s.Class == nil {
		return nil
	}
	return &apiv1.Class{Partitions: s.Class.Partitions}
}

// classInRow returns a class for its first partition, whose row brings it to groups and gateways, and otherwise nil.
func classInRow(s *record.Service) *apiv1.Class {
	if class, _ := grid.ClassOf(s.Address); s.Class != nil && s.Address == grid.PartitionAddress(class, 0) {
		return s.Class
	}
	return nil
}
