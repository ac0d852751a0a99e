package host

import (
	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/movestate"
)

// ServiceSpaces says where the services are in the store, so that one can be found in a backup. Of the deleted ones it lists those that have a usage.
func (h *Host) ServiceSpaces() (spaces, deleted []*apiv1.ServiceSpace) {
	for s := range h.services {
		space := &apiv1.ServiceSpace{Service: uint32(s.id), Address: h.rows[s.id].Address, Epoch: uint32(h.rows[s.id].Epoch), Space: uint64(s.space)}
		if !s.deleted {
			spaces = append(spaces, space)
		} else if s.usage.calls != 0 || s.usage.fuel != 0 {
			deleted = append(deleted, space)
		}
	}
	for _, move := range movestate.InOrder(h.arrivals.All()) {
		if id := h.arrivals.All()[move].Service.ID(); h.knows(id) {
			spaces = append(spaces, &apiv1.ServiceSpace{Service: uint32(id), Address: h.rows[id].Address, Move: uint64(move)})
		}
	}
	for _, move := range movestate.InOrder(h.departures.OldCopies()) {
		spaces = append(spaces, &apiv1.ServiceSpace{Move: uint64(move), Space: uint64(h.departures.OldCopies()[move].Space)})
	}
	return spaces, deleted
}
