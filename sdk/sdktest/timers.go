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
	queued       bool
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
		t.setBy, t.setIn, h.pastTimes = g.serial, g.entry, append(h.pastTimes, at)
	}
	if at == g.now {
		t.turn = g.entry
	}
	return t
}

// queueTimers puts those that the handler has set for times that have passed behind any that is due already,
// unless they belong to a schedule that is catching up.
func (h *handling) queueTimers() {
	g := h.grid
	if slices.Sort(h.pastTimes); h.pastTimes == nil {
		return
	}
	queues := (h.fired == nil || h.pastTimes[0] <= h.fired.askedFor) && g.hasTimerDue(h.service)
	queued := func(t timer) timer {
		if t.setBy == g.serial && queues {
			t.at, t.turn, t.queued = g.now, g.entry, true
		} else if f := h.fired; t.setBy == g.serial && f != nil && f.askedFor < t.at && t.at < f.at { // a queued schedule's next step
			t.at, t.turn, t.queued = f.at, f.turn, true
		} else if t.setBy == g.serial && f != nil && f.askedFor < t.at && t.at < g.now { // a schedule that is behind waits for no entry
			t.setIn = 0
		}
		return t
	}
	for name, t := range h.timers {
		h.timers[name] = queued(t)
	}
	for ticket, call := range h.deferred {
		call.timer = queued(call.timer)
		h.deferred[ticket] = call
	}
}

// hasTimerDue reports whether a service's first timer or timeout could run in this entry, or any has been queued.
func (g *Grid) hasTimerDue(s *service) bool {
	all := slices.Collect(maps.Values(s.timers))
	for _, call := range s.deferred {
		if call.named {
			all = append(all, call.timer)
		}
	}
	if len(all) == 0 {
		return false
	}
	first := slices.MinFunc(all, func(a, b timer) int { return cmp.Or(a.compare(b), cmp.Compare(a.setIn, b.setIn)) })
	return first.at <= g.now && first.setIn != g.entry || slices.ContainsFunc(all, func(t timer) bool { return t.queued })
}
