package balance

import (
	"cmp"
	"slices"
)

// A parcel is the services that must leave together to free some of a resource: all that have one module, or else a single one.
type parcel struct {
	*Service // their sum
	services []*Service
	torn     bool    // an operator has staged them on different groups
	share    float64 // of the resource, that they take
	worth    float64
}

// moveCostBytes is what any move costs beside its bytes, in the same coin: its messages and its freeze.
const moveCostBytes = 1 << 20

// cost is what it takes to move a parcel, to its staged copy if it has one.
func (p *parcel) cost() float64 {
	bytes := p.Bytes
	if p.Staged != nil {
		bytes = p.bytesTo(p.Staged.To)
	}
	return float64(bytes + moveCostBytes*int64(len(p.services)))
}

// parcels returns those that may move, and take some of the resource. The first free most for their cost.
func (r *relief) parcels(mayMove func(*Service) bool) []parcel {
	services := make([]*Service, 0, len(r.from.Services))
	for i := range r.from.Services {
		if s := &r.from.Services[i]; mayMove(s) && r.from.takes(s, r.resource) > 0 && !r.moved[s] {
			services = append(services, s)
		}
	}
	var parcels []parcel
	if r.resource == Code {
		parcels = byModule(services, &r.from.Modules)
	} else {
		parcels = singly(services)
	}
	// More than what has to go is no relief, so it doesn't make a large service a bargain.
	excess := r.level() - r.target
	for i := range parcels {
		p := &parcels[i]
		p.share = r.from.takes(p.Service, r.resource)
		p.worth = min(p.share, excess) / p.cost()
	}
	worthiestFirst(parcels)
	return parcels
}

func worthiestFirst(parcels []parcel) {
	slices.SortFunc(parcels, func(a, b parcel) int {
		if a.worth != b.worth {
			return cmp.Compare(b.worth, a.worth)
		}
		return cmp.Or(cmp.Compare(b.share, a.share), cmp.Compare(a.Address, b.Address))
	})
}

func singly(services []*Service) []parcel {
	parcels := make([]parcel, len(services))
	for i, s := range services {
		parcels[i] = parcel{Service: s, services: services[i : i+1]}
	}
	return parcels
}

// byModule leaves out the modules that some other service keeps on the group.
func byModule(services []*Service, modules *Modules) (parcels []parcel) {
	index := map[uint64]int{}
	for _, s := range services {
		i, known := index[s.Module.ID]
		if !known {
			i, index[s.Module.ID] = len(parcels), len(parcels)
			parcels = append(parcels, parcel{Service: &Service{Address: s.Address, Module: s.Module}})
		}
		p := &parcels[i]
		p.services = append(p.services, s)
		p.Busy, p.Log, p.Bytes, p.Memory = p.Busy+s.Busy, p.Log+s.Log, p.Bytes+s.Bytes, p.Memory+s.Memory
		if s.Staged != nil && !s.Staged.Own {
			p.torn = p.torn || p.losesCopy(s.Staged.To)
			p.Staged = &Staged{To: s.Staged.To}
		}
	}
	return slices.DeleteFunc(parcels, func(p parcel) bool { return len(p.services) < modules.Users[p.Module.ID] })
}
