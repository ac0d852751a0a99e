package blackbox

import (
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

// The time limits that the grid is held to. Options.Slack multiplies them.
const (
	outcomeLimit  = 10 * time.Second // from the end of all faults until each call sent before then has its outcome
	failoverLimit = 3 * time.Second  // for a restarted group to serve, and for calls to get around a cut link
	leaderLimit   = time.Second      // for calls to be served when their group has lost its leader
	clockLimit    = time.Minute      // from when a wrong clock is put right until calls are served as before
	healingLimit  = 30 * time.Second // for a group to be whole again after it has lost copies, disk space or its time
	spaceLimit    = 2 * time.Second  // for a group to take writes once its disks have space again
	freeingLimit  = time.Minute      // from a deletion or a move's end until its space can be used again
	statusLimit   = 10 * time.Second // for status to report a group that is down or stuck, or a wrong clock
)

// never is the end of a call that had none.
const never = time.Duration(math.MaxInt64)

// end returns when the client first had an answer after which resending could tell it no more.
func (c *Call) end() time.Duration {
	end := never
	for _, a := range c.Attempts {
		if a.isLast() || c.refusedForGood() || c.shed() {
			end = min(end, a.Ended)
		}
	}
	return end
}

// refusedForGood reports whether the Go client has returned the refusal of a stamp. It doesn't resend after that,
// and the call was never accepted, so no outcome is owed. The HTTP clients do resend.
func (c *Call) refusedForGood() bool {
	return c.Client == GoProbe && c.Attempts[0].Result == Refusal && c.Attempts[0].Code == "bad_stamp"
}

// shed reports whether the Go client has returned a call as refused for overload. No outcome is owed for that either.
func (c *Call) shed() bool {
	return (c.Client == GoFlood || c.Client == GoProbe) && c.Attempts[0].Result == Refusal && c.Attempts[0].Code == overloaded
}

// awaited reports whether the call's client resends it until it ends, and its service means to answer it.
func (c *Call) awaited() bool {
	return c.Session != "" && !c.Ancient && c.Method != "never" && !strings.Contains(c.Args, "never")
}

func (d Deadline) covers(c *Call) bool {
	return (d.Client == AnyClient || d.Client == c.Client) && (d.Service == "" || d.Service == c.Service) &&
		c.sent() <= d.Until && c.end() > d.From && c.awaited()
}

// slowest returns the covered call that used most of its time, how much that was, and the number of covered calls.
func (d Deadline) slowest(calls []*Call) (slowest *Call, longest time.Duration, covered int) {
	for _, c := range calls {
		if d.covers(c) {
			covered++
			if took := c.end() - max(d.From, c.sent()); took >= longest {
				slowest, longest = c, took
			}
		}
	}
	return slowest, longest, covered
}

func (j *judge) deadlines() {
	for _, d := range j.Deadlines {
		switch c, took, _ := d.slowest(j.Calls); {
		case c == nil || took <= d.Limit:
		case c.end() == never:
			j.broken(Progress, "%s: the limit is %v from %v, and a call never ended: %v", d.Name, d.Limit, d.From, c)
		default:
			j.broken(Progress, "%s: the limit is %v from %v, and a call took %v: %v", d.Name, d.Limit, d.From, took, c)
		}
	}
}

// statuses checks that no call waited for longer than StatusLimit while every answer of status said that all was well.
// Time in which a gateway had a fault doesn't count, as the call may then have waited for that gateway.
func (j *judge) statuses() {
	var spans []Period // in which status answered at least once a second, and always said healthy
	extends := false
	for _, s := range j.Statuses {
		if healthy := s.Healthy && !j.gatewayFaultAt(s.At); !healthy {
			extends = false
		} else if last := len(spans) - 1; extends && s.At-spans[last].To <= time.Second {
			spans[last].To = s.At
		} else {
			spans, extends = append(spans, Period{s.At, s.At}), true
		}
	}
	reported := map[int]bool{}
	for _, c := range j.Calls {
		sent, end := c.sent(), c.end()
		if end-sent <= j.StatusLimit || !c.awaited() {
			continue
		}
		for i := sort.Search(len(spans), func(i int) bool { return spans[i].To > sent }); i < len(spans) && spans[i].From < end; i++ {
			if from, to := max(spans[i].From, sent), min(spans[i].To, end); to-from > j.StatusLimit && !reported[i] {
				reported[i] = true
				j.broken(HonestStatus, "status said that all was well from %v to %v, while this call waited: %v", from, to, c)
			}
		}
	}
}

// A service's time may differ by so much from that of the call which it runs.
const (
	rightTime = 10 * time.Second // where it must be right
	wrongTime = time.Minute      // before status must show it
)

// clockError is how far the groups' and the services' times may be from the true time, until a clock is first stepped.
// After that a service may stay ahead of its group, whose time is the one that judges a call's deadline.
const clockError = time.Second

func (j *judge) clocksWereRight(until time.Duration) bool {
	return !(Period{0, until}).overlapsAny(j.WrongClocks)
}

// endedEarly reports whether a reply that was open for this period has had less than its replyTTL. A service's time may jump
// while clocks are wrong, so after a step this can be told again only from a moment at which that time had to be right.
func (j *judge) endedEarly(open Period) bool {
	if j.clocksWereRight(open.To) {
		return open.To-open.From < replyTTL-clockError
	}
	healed := slices.ContainsFunc(j.RightTimes, func(right Period) bool {
		return right.From <= open.From && !(Period{right.From, open.To}).overlapsAny(j.WrongClocks)
	})
	return healed && open.To-open.From < replyTTL-2*rightTime
}

// offset returns how far a service's time was from the true time when it ran a call, if it did and replied.
func (j *judge) offset(l *ledger, c *Call) (offset time.Duration, known bool) {
	position, o := l.ran[c.ID], c.outcome()
	if position == 0 || o == nil {
		return 0, false
	}
	at := j.timeOf(l.at(position))
	return at - min(max(at, c.sent()), o.Ended), true
}

// times checks that a service's time was right when it had to be.
func (j *judge) times(l *ledger) {
	for _, c := range j.calls[l.address] {
		if offset, _ := j.offset(l, c); offset.Abs() > rightTime && (Period{c.sent(), c.sent()}).overlapsAny(j.RightTimes) {
			j.broken(Clock, "the time of %s was still off by %v, after all clocks had been right for %v: %v", l.address, offset, healingLimit, c)
			return
		}
	}
}

// shownTimes checks that status didn't call an anchor's group healthy for longer than StatusLimit while the anchor's time was wrong.
func (j *judge) shownTimes(l *ledger) {
	var wrong []Period // from one call of the probe to another, with none between them whose time was right
	extends := false
	for _, c := range j.calls[l.address] {
		switch offset, known := j.offset(l, c); {
		case !known || c.Client != HTTPProbe:
		case offset.Abs() <= wrongTime:
			extends = false
		case extends:
			wrong[len(wrong)-1].To = c.sent()
		default:
			wrong, extends = append(wrong, Period{c.outcome().Ended, c.sent()}), true
		}
	}
	since, group := never, int(l.service.Home)
	for _, s := range j.Statuses {
		if group >= len(s.Groups) || !s.Groups[group] || !(Period{s.At, s.At}).overlapsAny(wrong) {
			since = never
		} else if since = min(since, s.At); s.At-since > j.StatusLimit {
			j.broken(HonestStatus, "status called group %d healthy from %v to %v, while the time of %s was off by over %v", group, since, s.At, l.address, wrongTime)
			return
		}
	}
}

func (r *Record) gatewayFaultAt(t time.Duration) bool {
	for _, f := range r.Faults {
		if f.Group == gateways && f.Began <= t && t <= f.Mended {
			return true
		}
	}
	return false
}
