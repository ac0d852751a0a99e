package instances

import (
	"cmp"
	"slices"
)

// hotPlaces is how many instances of a partition are watched. Any with more than one part in this many of its work is among them.
const hotPlaces = 8

// Hot finds the instances that use most of a partition's time. It is Metwally's Space-Saving sketch, weighted by fuel.
type Hot struct {
	places    [hotPlaces]place
	all       Load // in this period
	lately    []Load
	allLately Load
}

type place struct {
	Load
	inherited int64 // from the instance that it has displaced
}

// A Load is work that an instance has certainly had.
type Load struct {
	Key         string
	Fuel, Calls int64
}

// Count notes a handler's run.
func (h *Hot) Count(l Load) {
	h.all.Fuel, h.all.Calls = h.all.Fuel+l.Fuel, h.all.Calls+l.Calls
	least := &h.places[0]
	for i := range h.places {
		p := &h.places[i]
		if p.Key == l.Key {
			p.Fuel, p.Calls = p.Fuel+l.Fuel, p.Calls+l.Calls
			return
		} else if p.Fuel+p.inherited < least.Fuel+least.inherited {
			least = p
		}
	}
	*least = place{l, least.Fuel + least.inherited}
}

// Lately returns the instances that were found in the last period, the busiest first, and the load of all together.
func (h *Hot) Lately() ([]Load, Load) { return h.lately, h.allLately }

// EndPeriod begins another.
func (h *Hot) EndPeriod() {
	h.lately = h.lately[:0]
	for _, p := range h.places {
		if p.Key != "" {
			h.lately = append(h.lately, p.Load)
		}
	}
	slices.SortFunc(h.lately, func(a, b Load) int { return cmp.Or(cmp.Compare(b.Fuel, a.Fuel), cmp.Compare(a.Key, b.Key)) })
	h.allLately, h.all, h.places = h.all, Load{}, [hotPlaces]place{}
}
