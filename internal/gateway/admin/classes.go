package admin

import (
	"context"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// classes has those that some addresses name, or whose instances they are.
type classes map[string]*apiv1.Class

// findClasses leaves out those that the request may not see.
func (s *Server) findClasses(ctx context.Context, addresses []string) (classes, error) {
	var firsts []string
	for _, address := range addresses {
		name, _, _ := grid.CutInstance([]byte(address))
		firsts = append(firsts, grid.PartitionAddress(string(name), 0))
	}
	q := &control.Addresses{Addresses: slices.Compact(slices.Sorted(slices.Values(firsts)))}
	report, err := s.ask(ctx, grid.Registry, &control.Question{Kind: &control.Question_Resolve{Resolve: q}}, queryTimeout)
	found := classes{}
	for _, row := range report.GetRows().GetRows() {
		name, _ := grid.ClassOf(row.Address)
		found[name] = row.Class
	}
	return found, err
}

// placeOf returns the address of an instance's partition, and any other as it is.
func (cs classes) placeOf(address string) string {
	name, key, isInstance := grid.CutInstance([]byte(address))
	if class := cs[string(name)]; isInstance && class != nil {
		return grid.PartitionAddress(string(name), grid.HashKey(class.Secret, key).Partition(class.Partitions))
	}
	return address
}

// expand returns the services that some addresses stand for: a class for all of its partitions, and an instance for its own.
func (cs classes) expand(addresses []string) (services []string) {
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		if cs[address] == nil {
			services = append(services, cs.placeOf(address))
		}
		for i := range int(cs[address].GetPartitions()) {
			services = append(services, grid.PartitionAddress(address, i))
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(services)))
}

func isInstance(address string) bool {
	_, _, is := grid.CutInstance([]byte(address))
	return is
}

// placeInstances puts their partitions' addresses in the place of any instances'.
func (s *Server) placeInstances(ctx context.Context, addresses ...*string) error {
	var instances []string
	for _, address := range addresses {
		if isInstance(*address) {
			instances = append(instances, *address)
		}
	}
	if len(instances) == 0 {
		return nil
	}
	found, err := s.findClasses(ctx, instances)
	for _, address := range addresses {
		*address = found.placeOf(*address)
	}
	return err
}
