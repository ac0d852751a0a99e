package admin

import (
	"context"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
)

// Plans go by what the calls that are offered would cost. A group measures only the calls that it runs, and averages them over
// seconds. This file adds those that wait or are refused, and narrows the average to the time since a surge began.

// busySince returns how busy a group has been between two readings. If they don't tell, it returns the group's own average.
func busySince(earlier, now *control.Load) (busy float64, ok bool) {
	a, b := earlier.GetTotals(), now.GetTotals()
	if a == nil || b == nil || a.Replica != b.Replica || b.ElapsedNanos <= a.ElapsedNanos || b.BusyNanos < a.BusyNanos {
		return now.GetBusy(), false
	}
	return min(1, float64(b.BusyNanos-a.BusyNanos)/float64(b.ElapsedNanos-a.ElapsedNanos)), true
}

// loadOfAll returns a reading of all of a group's services, or nil. Calls that gateways hold count as waiting.
func (s *Server) loadOfAll(ctx context.Context, group uint32, timeout time.Duration) *control.Load {
	load := s.load(ctx, group, &control.LoadQuestion{All: true}, timeout)
	countHeld(load, s.backlogs(ctx), s.cfg.Router.Gateways())
	return load
}

// countHeld takes each gateway to hold as many calls as this one. A group sees no more than 100 ms of a surge of clients' calls.
func countHeld(load *control.Load, backlogs []router.Backlog, gateways int) {
	held := map[uint32]int64{}
	for _, b := range backlogs {
		held[uint32(b.Service)] = int64(b.Held * max(1, gateways))
	}
	for _, s := range load.GetTop() {
		s.Waiting += held[s.Service]
	}
}

// since rewrites the loads in a reading of all services to those since an earlier one, which may be nil.
func since(earlier, now *control.Load) *control.Load {
	busy, ok := busySince(earlier, now)
	if !ok {
		return now
	}
	seconds := float64(now.Totals.ElapsedNanos-earlier.Totals.ElapsedNanos) / 1e9
	before, fuel := make(map[uint32]*control.ServiceLoad, len(earlier.Top)), int64(1)
	for _, s := range earlier.Top {
		before[s.Service] = s
	}
	for _, s := range now.Top {
		fuel += max(0, s.Fuel-before[s.Service].GetFuel())
	}
	for _, s := range now.Top {
		was := before[s.Service]
		calls, piled := float64(max(1, s.Calls-was.GetCalls())), float64(max(0, s.Waiting-was.GetWaiting()))
		s.Busy = busy * float64(max(0, s.Fuel-was.GetFuel())) / float64(fuel) * (1 + piled/calls)
		s.CallsPerSecond = (calls + piled) / seconds
	}
	now.Busy = busy
	return now
}

// turnedAway returns the calls that were lately refused for lack of time, by the group that would have run them.
// Other gateways are taken to refuse as many as this one.
func (s *Server) turnedAway(ctx context.Context, loads []*control.Load) map[uint32][]*control.Refused {
	all := refusedOf(s.backlogs(ctx))
	for _, r := range all {
		r.PerSecond *= float64(max(1, s.cfg.Router.Gateways()))
	}
	for _, load := range loads {
		all = append(all, load.GetRefused()...)
	}
	byOwner := map[uint32][]*control.Refused{}
	for _, r := range all {
		if r.Cause != control.Refused_BUSY && r.Cause != control.Refused_NO_ROOM { // those are sent again, or were for lack of memory
			byOwner[r.Owner] = append(byOwner[r.Owner], r)
		}
	}
	countCapped(byOwner, s.cfg.Router.Overloaded(), loads)
	return byOwner
}

// These bound what is believed to be offered, in multiples of what gets done. A burst fills mailboxes, and a client may send a
// refused call again and again. Either would make every service look too large to fit anywhere.
const (
	maxWaiting = 2
	maxRefused = 4
)

// countOffered rewrites the loads of a group and its services to what they would be if every call ran at once.
func countOffered(load *control.Load, refused []*control.Refused) {
	var demand, unnamedCalls float64
	named := map[string]float64{} // calls a second; "" has those of all other services
	for _, r := range refused {
		if load.Busy > 0.5 { // or they were refused for a quota, which a move doesn't lift
			named[r.Address] += r.PerSecond
		}
	}
	for _, s := range load.Top {
		if demand += s.Busy; named[s.Address] == 0 {
			unnamedCalls += s.CallsPerSecond
		}
	}
	believed, total := 1.0, 0.0
	if demand > maxWaiting*load.Busy {
		believed = maxWaiting * load.Busy / demand
	}
	for _, s := range load.Top {
		more := named[""] / max(unnamedCalls, 1)
		if calls := named[s.Address]; calls > 0 {
			more = calls / max(s.CallsPerSecond, 1)
		}
		s.Busy *= believed * min(1+more, maxRefused)
		total += s.Busy
	}
	load.Busy = max(load.Busy, total)
}
