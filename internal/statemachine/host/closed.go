package host

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/sessions"
)

// Closing a service stops new calls, and takes no outcome from those who have called before. So an attempt at a call that has run is
// let in, whoever's it is. A gateway keeps other strangers' calls out of the service's queue, and asks first: see router/access.go.

func (a *access) admitsCaller(c grid.Caller) bool { return c.Operator() || a.Admits(c.Tenant()) }

// hasRun reports whether an attempt can only fetch or acknowledge an outcome.
func (s *service) hasRun(attempt []byte) bool {
	var c grid.ClientCall
	return c.Decode(attempt) == nil && s.sessions.HasRun(sessions.IDOf(&c), c.FirstSent)
}

// fates may be answered by a replica that is behind. That one either still admits the caller, or has every attempt that was let in.
func (h *Host) fates(q *control.FateQuestion) []control.Fate {
	fates, id := make([]control.Fate, len(q.Calls)), grid.ServiceID(q.Service)
	if !h.knows(id) || h.rows[id].service == nil || h.rows[id].service.frozen() {
		return fates
	}
	r := &h.rows[id]
	waiting := r.service.waitingClients()
	for i, c := range q.Calls {
		switch call := (sessions.CallID{Session: sessions.ID{c.SessionHigh, c.SessionLow}, Number: c.Number}); {
		case r.service.sessions.HasRun(call, grid.Time(c.FirstSent)):
			fates[i] = control.Fate_FATE_RAN
		case waiting[call]:
			fates[i] = control.Fate_FATE_WAITING
		case h.arrivals.AwaitsHeld(r.service.space) || r.service.sessions.MayHaveForgotten(call, grid.Time(c.FirstSent)): // as after a revival
		case !r.access.admitsCaller(c.Caller):
			fates[i] = control.Fate_FATE_SHUT_OUT
		}
	}
	return fates
}

// waitingClients returns the calls that have an attempt in the mailbox.
func (s *service) waitingClients() map[sessions.CallID]bool {
	waiting := map[sessions.CallID]bool{}
	for id := range s.mail.Holds {
		waiting[id] = true
	}
	var c grid.ClientCall
	for i := range s.mail.Clients.Len() {
		if c.Decode(s.mail.Clients.At(i)) == nil {
			waiting[sessions.IDOf(&c)] = true
		}
	}
	return waiting
}
