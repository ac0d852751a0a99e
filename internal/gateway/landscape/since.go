package landscape

import (
	"cmp"
	"math"

	"meridian/internal/platform/luck"
	"meridian/internal/protocol/control"
)

// since rewrites the loads in a reading of all services to those of the calls that have come since an earlier one, which may be nil.
// So a group that only works off a backlog has less load than it is busy, unless it is refusing: that shrinks a backlog too.
// A rise that chance explains leaves the reading as it is.
func since(earlier, now *control.Load, refusing bool) {
	rates, ok := RatesSince(earlier, now)
	if !ok {
		return
	}
	seconds := float64(now.Totals.ElapsedNanos-earlier.Totals.ElapsedNanos) / 1e9
	before := make(map[uint32]*control.ServiceLoad, len(earlier.Top))
	for _, s := range earlier.Top {
		before[s.Service] = s
	}
	n := len(now.Top)
	busy, log, counts := make([]part, n), make([]part, n), make([]count, n)
	fuel, received := 1.0, 1.0
	for i, s := range now.Top {
		was, c := before[s.Service], &counts[i]
		busy[i] = partOf(s.Fuel, was.GetFuel(), s.Calls, s.Busy)
		log[i] = partOf(s.ReceivedBytes, was.GetReceivedBytes(), s.Calls, float64(s.LogBytesPerSecond))
		fuel, received = fuel+busy[i].seen, received+log[i].seen
		c.ran = max(float64(s.Calls-was.GetCalls()), min(1, busy[i].seen))
		if c.came = max(0, c.ran+float64(s.Waiting-was.GetWaiting())); refusing {
			c.came = max(c.came, c.ran)
		}
	}
	price(busy, counts)
	price(log, counts)
	discountLuck(busy, counts)
	time, bytes := project(busy, counts, rates.Busy/fuel), project(log, counts, min(float64(rates.Log)/received, 1/seconds))
	if time.luckily(rates.Busy, now.Busy) && (rates.Load(now) == rates.Busy || bytes.luckily(float64(rates.Log), float64(now.LogBytesPerSecond))) {
		return
	}
	now.Busy, now.LogBytesPerSecond = rates.Busy+min(0, time.excess), rates.Log+int64(min(0, bytes.excess))
	steady(busy, counts, quietShare*rates.Busy)
	steady(log, counts, quietShare*float64(rates.Log))
	for i, s := range now.Top {
		s.Busy, s.LogBytesPerSecond, s.CallsPerSecond = busy[i].expected, int64(log[i].expected), counts[i].came/seconds
	}
}

// A count is of one service's calls between two readings.
type count struct {
	ran, came float64
	likely    float64 // to come in another such time
}

// A part is one service's of a rate.
type part struct {
	seen     float64 // between two readings, for the calls that ran
	each     float64 // for one call
	usual    float64 // by the group's own estimate
	expected float64
}

func partOf(total, earlier, calls int64, usual float64) part {
	p := part{seen: float64(max(0, total-earlier)), usual: usual}
	if calls > 0 {
		p.each = float64(total) / float64(calls)
	}
	return p
}

// price goes by a service's calls that have just run, or else by all that it has ever run, or else by the others'.
func price(parts []part, counts []count) {
	var seen, ran float64
	for i, p := range parts {
		seen, ran = seen+p.seen, ran+counts[i].ran
	}
	for i, c := range counts {
		if p := &parts[i]; c.ran > 0 {
			p.each = p.seen / c.ran
		} else {
			p.each = cmp.Or(p.each, seen/max(ran, 1))
		}
	}
}

// discountLuck compares each service with those whose calls cost about the same, within a factor of 4. A few with dear calls would
// otherwise be taken for the lucky ones among a crowd with cheap calls.
func discountLuck(busy []part, counts []count) {
	kinds := map[int][]*count{}
	for i, p := range busy {
		kind := math.Ilogb(1+p.each) / 2
		kinds[kind] = append(kinds[kind], &counts[i])
	}
	for _, alike := range kinds {
		calls := make([]float64, len(alike))
		for i, c := range alike {
			calls[i] = c.came
		}
		luck.Discount(calls)
		for i, c := range alike {
			c.likely = calls[i]
		}
	}
}

// An offer is what the calls that came would take of a rate.
type offer struct {
	excess    float64 // over what was done
	deviation float64 // by chance
}

// luckily reports whether it is above the usual rate, by no more than chance explains. A group with a few long calls is often full for
// half a second.
func (o offer) luckily(done, usual float64) bool {
	const deviations = 2
	rise := done + o.excess - usual
	return rise > 0 && rise < deviations*o.deviation
}

// project expects of each service what its likely calls would take. Their sum is that of the calls that came: what the lucky services
// lose goes to those that have had no call. The scale turns what was seen into a rate.
func project(parts []part, counts []count, scale float64) offer {
	var done, offered, variance, called, uncalled float64
	for i, c := range counts {
		p := &parts[i]
		done, p.expected = done+scale*p.each*c.ran, scale*p.each*c.likely
		if c.came > 0 {
			offered, called = offered+scale*p.each*c.came, called+p.expected
			variance += scale * p.each * scale * p.each * c.came
		} else {
			uncalled += p.expected
		}
	}
	left := min(max(0, offered-called), uncalled)
	for i, c := range counts {
		switch p := &parts[i]; {
		case p.expected == 0:
		case c.came > 0:
			p.expected *= (offered - left) / called
		default:
			p.expected *= left / uncalled
		}
	}
	return offer{offered - done, math.Sqrt(variance)}
}

// A service with fewer calls than quietCalls between two readings, and less than quietShare of a rate, may have had them by chance.
const (
	quietCalls = 4
	quietShare = 0.01
)

// steady has the quiet services share their sum as they usually do, since which of them had a call says little. Only what that sum has
// grown by is shared as expected.
func steady(parts []part, counts []count, quietBelow float64) {
	var quiet []*part
	var expected, usual float64
	for i := range parts {
		if p := &parts[i]; counts[i].came < quietCalls && p.expected < quietBelow {
			quiet, expected, usual = append(quiet, p), expected+p.expected, usual+p.usual
		}
	}
	if expected == 0 || usual == 0 {
		return
	}
	kept := min(expected, usual)
	for _, p := range quiet {
		p.expected = p.usual/usual*kept + p.expected/expected*(expected-kept)
	}
}
