package router

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// What the router tells operators, and the autopilot, of the calls that wait.

// findLongWaits notes, for each group, the services whose calls have waited longest for their turn.
func (t *tracker) findLongWaits() {
	for _, g := range t.links.ordered {
		g.longWaits = nil
	}
	for _, s := range t.active {
		if wait := t.waitSoFar(s); s.group != nil && wait >= t.limits.StandingWait.Get() {
			s.group.longWaits = append(s.group.longWaits, &control.LongWait{
				Address: s.address, Calls: int64(max(1, s.backlog())), Nanos: int64(wait), Gateway: new(uint32(t.cfg.Gateway)),
			})
		}
	}
	for _, g := range t.links.ordered {
		g.longWaits = control.Longest(g.longWaits)
	}
}

// waitSoFar returns how long the first of a service's calls that has not had its turn has waited, here or in the group.
// A service may put its reply off for as long as it likes. So a call that has been taken counts only while the calls that
// its handler has made are expected to wait.
func (t *tracker) waitSoFar(s *service) (wait time.Duration) {
	if s.backlog() == 0 && t.now >= s.onwardUntil {
		return 0
	}
	for c := s.calls.first; c != nil; c = c.links[byArrival].next {
		switch {
		case t.now < c.onwardUntil:
			wait = max(wait, t.now-c.arrived)
		case !c.needsTurn() || c.state == closing || c.state == parked:
		case s.window.Limited():
			// It may have timed out and been resent. Only its stamp shows that, and the client's clock may be wrong,
			// so the stamp is believed only for the time in which the service has been overloaded.
			return max(wait, t.now-c.arrived, min(t.wall.Now().Sub(c.firstSent), t.now-s.queue.Since))
		default:
			return max(wait, t.now-c.arrived)
		}
	}
	return wait
}

// A Backlog describes a service whose calls one gateway holds back, or has refused.
type Backlog struct {
	Address       string
	Service       grid.ServiceID
	Owner         grid.GroupID
	Held          int           // calls that wait at the gateway, for the window or for a leader
	Window        int           // how many may be in the service's queue; 0 if there is no limit
	Wait          time.Duration // about how long a new call would wait, if there is a window
	Refused       uint64        // calls that were refused as overloaded or busy, since the gateway began
	RefusedLately uint64        // those of the last whole second
}

// A secondCount counts events, and remembers how many fell in the latest two seconds.
type secondCount struct {
	total, current, previous uint64
	second                   time.Duration // the start of the current one
}

func (c *secondCount) add(now time.Duration) {
	if second := now.Truncate(time.Second); second != c.second {
		c.current, c.previous, c.second = 0, c.lastSecond(now), second
	}
	c.total, c.current = c.total+1, c.current+1
}

func (c *secondCount) lastSecond(now time.Duration) uint64 {
	switch now.Truncate(time.Second) - c.second {
	case 0:
		return c.previous
	case time.Second:
		return c.current
	}
	return 0
}

// Backlogs gives done the services that have calls held or have had calls refused, those that hold most first.
func (r *Router) Backlogs(done func([]Backlog)) {
	r.do(func() {
		var backlogs []Backlog
		for _, s := range r.resolver.byID {
			if s.heldWork == 0 && s.refused.total == 0 {
				continue
			}
			b := Backlog{Address: s.address, Service: s.id, Held: s.heldWork, Window: s.window.Size, Refused: s.refused.total}
			b.Owner, b.RefusedLately = s.route.Owner, s.refused.lastSecond(r.now)
			if s.window.Limited() {
				b.Wait = s.queue.Wait(r.now, s.backlog())
			}
			backlogs = append(backlogs, b)
		}
		slices.SortFunc(backlogs, func(a, b Backlog) int {
			return cmp.Or(cmp.Compare(b.Held, a.Held), cmp.Compare(b.Refused, a.Refused), cmp.Compare(a.Service, b.Service))
		})
		done(backlogs)
	})
}

// Overloaded returns the groups for whose backlogs calls are being refused. Each comes with how many calls that lead there this gateway has
// lately kept out, for each that it has sent: no group counts those. It doesn't wait for the lane.
func (r *Router) Overloaded() map[grid.GroupID]float64 {
	if groups := r.admitter.overloaded.Load(); groups != nil {
		return maps.Clone(*groups)
	}
	return nil
}
