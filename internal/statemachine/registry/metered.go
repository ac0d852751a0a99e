package registry

import (
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// meterMethods keeps the names whose methods have metrics. Gateways get those with the revoked tokens, and do all the counting.
func (r *Registry) meterMethods(c *request.Command, q *apiv1.MeterMethodsRequest) (*apiv1.MeterMethodsResponse, error) {
	if !c.Operator {
		return nil, forbidden("only an operator may do that")
	} else if len(q.Add) > grid.MaxMetered || len(q.Remove) > grid.MaxMetered {
		return nil, errManyMetered
	} else if err := checkAsOf(c, r.state.MeteredAsOf, "the list"); err != nil {
		return nil, err
	}
	for _, name := range q.Add {
		if err := r.vetMetered(name); err != nil {
			return nil, err
		}
	}
	names := slices.DeleteFunc(slices.Concat(r.metered(), q.Add), func(name string) bool { return slices.Contains(q.Remove, name) })
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > grid.MaxMetered {
		return nil, errManyMetered
	}
	for _, name := range q.Remove { // one that is gone from the list may be a repeat, but not if it is no service either
		if !slices.Contains(r.state.Metered, name) && r.vetMetered(name) != nil {
			return nil, notFound("%.*q has no metrics: see meridian metrics list", grid.MaxAddressBytes, name)
		}
	}
	if !slices.Equal(names, r.metered()) {
		r.audit(c, 0, "meter-methods", "added %v, removed %v", q.Add, q.Remove)
	}
	r.state.Metered, r.state.MeteredAsOf = names, max(r.state.MeteredAsOf, c.AsOf)
	return &apiv1.MeterMethodsResponse{Names: names}, nil
}

// metered leaves out those that have been deleted.
func (r *Registry) metered() []string {
	return slices.DeleteFunc(slices.Clone(r.state.Metered), func(name string) bool { return r.vetMetered(name) != nil })
}

var errManyMetered = request.Refuse(request.Response_FULL, "at most %d services and classes can have metrics for each method: remove some", grid.MaxMetered)

func (r *Registry) vetMetered(name string) error {
	if class, _, isInstance := grid.CutInstance([]byte(name)); isInstance {
		return invalid("an instance has no metrics of its own: name its class, %.*q", grid.MaxAddressBytes, class)
	} else if r.class(name) != nil {
		_, err := ifLive(r.partitions(name)[0], name)
		return err
	}
	s, err := r.live(name)
	if err == nil && s.Class != nil {
		return invalid("a partition has no metrics of its own: name its class")
	}
	return err
}
