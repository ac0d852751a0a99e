package sdktest

import (
	"cmp"
	"maps"
	"slices"
)

// A real group runs handlers in the entries of its log, and its clock moves between those. A timer whose time has come
// when it is set waits for the next entry. Here the clock stands still, so Grid.entry counts those instead.

type timer struct {
	at     int64
	method string
	body   []byte

	setBy, setIn uint64 // the handler's serial and its entry, if the time had come by then
	turn         uint64 // that entry, if it counts as set for that very time
	askedFor     int64  // its own time
}

func (t timer) compare(o timer) int {
	return cmp.Or(cmp.Compare(t.at, o.at), cmp.Compare(t.turn, o.turn), cmp.Compare(t.askedFor, o.askedFor))
}

func (h *handling) SetTimer(name string, at int64, method string, body []byte) {
	h.limit("a name", max(len(name), len(method)), maxName)
	h.limit("a timer's body", len(body), maxContext)
	if _, replaces := h.timers[name]; !replaces && len(h.timers) >= maxTimers {
		h.stop(stopped{errTimers})
	}
	h.timers[name] = h.newTimer(at, method, body)
}

func (h *handling) CancelTimer(name string) {
	h.limit("a name", len(name), maxName)
	h.countTimerChange()
	delete(h.timers, name)
}

func (h *handling) newTimer(at int64, method string, body []byte) timer {
	h.countTimerChange()
	g, t := h.grid, timer{at: at, askedFor: at, method: method, body: clone(body)}
	if at <= g.now {
		t.setBy, t.setIn = g.serial, g.entry
	}
	if at == g.now {
		t.turn = g.entry
	}
	return t
}

// A timerName is that of a timer, or the ticket of a timeout.
type timerName struct {
	text   string
	ticket uint64
}

// placeTimers orders those that the handler has set for times that have passed. Each goes by its time, unless one is due already, and
// too many have passed that one, or one with this name has. It then counts as set for the present.
func (h *handling) placeTimers() {
	g, s := h.grid, h.service
	first, found := s.firstTimer()
	hasCome := found && first.at <= g.now
	if !hasCome {
		s.passing = nil
	}
	oneIsDue, passed := hasCome && (first.setIn != g.entry || first.askedFor < first.at), s.passing
	placed := func(name timerName, t timer) timer {
		switch {
		case t.setBy != g.serial || t.at == g.now:
		case h.fired != nil && h.fired.askedFor < t.at: // a schedule that is behind waits for no entry
			t.setIn = 0
		case oneIsDue && (slices.Contains(passed, name) || len(passed) >= maxPassingTimers):
			t.at, t.turn = g.now, g.entry
		case !slices.Contains(s.passing, name):
			s.passing = append(s.passing, name)
		}
		return t
	}
	for name, t := range h.timers {
		h.timers[name] = placed(timerName{text: name}, t)
	}
	for ticket, call := range h.deferred {
		call.timer = placed(timerName{ticket: ticket}, call.timer)
		h.deferred[ticket] = call
	}
}

// noteFiring lets any name pass again once a timer runs that was not set for a past time, or the last that is due.
func (s *service) noteFiring(t timer, now int64) {
	if first, found := s.firstTimer(); t.setBy == 0 || !found || first.at > now {
		s.passing = nil
	}
}

// firstTimer returns the earliest of a service's timers and timeouts.
func (s *service) firstTimer() (first timer, found bool) {
	all := slices.Collect(maps.Values(s.timers))
	for _, call := range s.deferred {
		if call.named {
			all = append(all, call.timer)
		}
	}
	if len(all) == 0 {
		return first, false
	}
	return slices.MinFunc(all, func(a, b timer) int { return cmp.Or(a.compare(b), cmp.Compare(a.setIn, b.setIn)) }), true
}
