package host

// An overloaded grid must go on finishing calls. Were it to begin all that it is asked to, each client's call
// would become many between services, and hardly any would get all its outcomes.
//
// So while a group is behind, each service has a window on its unanswered calls: twice what it had before, and
// some more. Past that its clients' calls wait in its lobby, and let the outcomes in its mailbox pass. The overload
// may be one neighbour's doing, and last. So a window that is full widens a little each second, and calls to a
// group that is down take none of it.

func (h *Host) behind() bool { return h.limits.BehindAfter.Reached(h.env.Now.Sub(h.behindSince)) }

func (s *service) windowExpired() bool {
	return s.crew.limits.WindowLife.Reached(s.crew.env.Now.Sub(s.windowAt))
}

// renewWindow is called at each of a service's steps.
func (s *service) renewWindow() {
	h, unanswered := s.crew.host, s.pending.len()
	switch {
	case !h.behind() || s.window == 0:
		s.window, s.windowAt = 2*unanswered+h.limits.WindowCalls.Get(), h.env.Now
	case s.windowExpired():
		s.window, s.windowAt = max(s.window, min(s.window, unanswered)*17/16+1), h.env.Now
	}
}

func (s *service) admitsClients() bool {
	if !s.crew.host.behind() || s.pending.len() < s.window {
		return true
	}
	s.crew.limits.WindowCalls.Use()
	return s.windowExpired()
}
