package landscape

import (
	"meridian/internal/gateway/balance"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
)

// Plans go by what the calls that are offered would cost. A group measures only the calls that it runs, and averages them over
// seconds. This file adds those that wait or are refused, and since.go narrows the average to the time since a surge began.

// Rates are a group's over some time.
type Rates struct {
	Busy float64
	Log  int64   // bytes a second
	Work float64 // the share of the time that its handlers' fuel is priced at, or 0 if that isn't known
}

// RatesSince returns a group's rates between two readings. If they don't tell, it returns the group's own averages.
func RatesSince(earlier, now *control.Load) (rates Rates, ok bool) {
	a, b := earlier.GetTotals(), now.GetTotals()
	if a == nil || b == nil || a.Replica != b.Replica || b.ElapsedNanos <= a.ElapsedNanos || b.BusyNanos < a.BusyNanos || b.LogBytes < a.LogBytes {
		return Rates{Busy: now.GetBusy(), Log: now.GetLogBytesPerSecond()}, false
	}
	nanos := float64(b.ElapsedNanos - a.ElapsedNanos)
	return Rates{
		Busy: min(1, float64(b.BusyNanos-a.BusyNanos)/nanos),
		Log:  int64(1e9 * float64(b.LogBytes-a.LogBytes) / nanos),
		Work: max(0, float64(b.WorkNanos-a.WorkNanos)/nanos),
	}, true
}

// Load returns the level of the rate that is nearer to running out, by the capacity that a reading gives.
func (r Rates) Load(of *control.Load) float64 {
	g := balance.Group{Busy: r.Busy, Log: balance.Space{Used: r.Log, Size: of.GetLeading().GetLogCapacity()}}
	return g.Load()
}

// LoadOf returns that level by a reading's own averages.
func LoadOf(load *control.Load) float64 {
	return Rates{Busy: load.GetBusy(), Log: load.GetLogBytesPerSecond()}.Load(load)
}

// countWaiting adds the calls that gateways hold. A group sees no more than 100 ms of a surge of clients' calls.
func (h Held) countWaiting(load *control.Load) {
	if len(h.Backlogs) == 0 {
		return
	}
	held := map[uint32]int64{}
	for _, b := range h.Backlogs {
		held[uint32(b.Service)] = int64(b.Held * max(1, h.Gateways))
	}
	for _, s := range load.GetTop() {
		s.Waiting += held[s.Service]
	}
}

// Backlog returns how many calls wait for a group: in it, and at the gateways.
func (h Held) Backlog(group uint32, load *control.Load) int64 {
	calls := load.GetWaiting()
	for _, b := range h.Backlogs {
		if uint32(b.Owner) == group {
			calls += int64(b.Held * max(1, h.Gateways))
		}
	}
	return calls
}

// RefusedOf lists the calls that a gateway has lately refused.
func RefusedOf(backlogs []router.Backlog) (refused []*control.Refused) {
	for _, b := range backlogs {
		if b.RefusedLately > 0 {
			refused = append(refused, &control.Refused{
				Address: b.Address, Owner: uint32(b.Owner), Cause: control.Refused_GATEWAY, PerSecond: float64(b.RefusedLately),
			})
		}
	}
	return refused
}

// TurnedAway returns the calls that were lately refused for lack of time, by the group that would have run them.
func (h Held) TurnedAway(loads []*control.Load) map[uint32][]*control.Refused {
	all := RefusedOf(h.Backlogs)
	for _, r := range all {
		r.PerSecond *= float64(max(1, h.Gateways))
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
	countCapped(byOwner, h.Overloaded, loads)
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
		if LoadOf(load) > 0.5 { // or they were refused for a quota, which a move doesn't lift
			named[r.Address] += r.PerSecond
		}
	}
	for _, s := range load.Top {
		if demand += s.Busy; named[s.Address] == 0 {
			unnamedCalls += s.CallsPerSecond
		}
	}
	believed, unnamed := 1.0, named[""]/max(unnamedCalls, 1)
	if demand > maxWaiting*load.Busy {
		believed = maxWaiting * load.Busy / demand
	}
	var total Rates
	for _, s := range load.Top {
		more := unnamed
		if calls := named[s.Address]; calls > 0 {
			more = calls / max(s.CallsPerSecond, 1)
		}
		times := believed * min(1+more, maxRefused)
		s.Busy, s.LogBytesPerSecond = s.Busy*times, int64(float64(s.LogBytesPerSecond)*times)
		total.Busy, total.Log = total.Busy+s.Busy, total.Log+s.LogBytesPerSecond
	}
	load.Busy, load.LogBytesPerSecond = max(load.Busy, total.Busy), max(load.LogBytesPerSecond, total.Log)
}
