package host

import "meridian/internal/protocol/grid"

// turnBack returns the clients' calls that wait long for a service, as returnExcess does. A gateway has sent them before it knew of an
// overload, so they name no group to avoid, and would all be run.
func (h *Host) turnBack(id grid.ServiceID) {
	if !h.knows(id) || h.rows[id].service == nil || h.rows[id].service.frozen() {
		return
	}
	s, kept := h.rows[id].service, 0
	if s.drawn[fromClients] != 0 {
		kept = 1 // its run is to be repeated, and no other call may inherit its seed or its lookup
	}
	for returned := 0; s.mail.Clients.Len() > kept && h.limits.LongWait.Exceeded(s.clientsWait()) && !h.limits.MaxTurnedBack.Reached(returned); returned++ {
		h.env.Note("call turned back on request")
		h.desk().refuse(s.mail.TakeLast(&s.mail.Clients), grid.Busy)
	}
}
