package blackbox

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"meridian/internal/testing/blackbox/testservice"
	"meridian/sdk"
)

// A ledger is a witness's entries, indexed. Each map gives the position of an ID's entry.
type ledger struct {
	address                     string
	service                     *Service
	receipts                    []testservice.Receipt // by position, from 0
	ran, sent, ended, set, rang map[string]int
}

func (l *ledger) at(position int) testservice.Entry { return l.service.Ledger[position-1] }

// holds reports whether the text is a receipt for a part of this ledger.
func (l *ledger) holds(text string) (position int, ok bool) {
	r, err := testservice.ParseReceipt(text)
	return r.Position, err == nil && r.Position >= 0 && r.Position < len(l.receipts) && l.receipts[r.Position] == r
}

// index reads a ledger through, and checks what needs nothing else: that nothing is there twice, and the clock.
func (j *judge) index(address string, s *Service) *ledger {
	l := &ledger{address, s, []testservice.Receipt{{}}, map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}}
	for i, e := range s.Ledger {
		l.receipts = append(l.receipts, l.receipts[i].After(e))
		positions, promise := l.ended, OneOutcome
		switch e.Kind {
		case testservice.Ran:
			positions, promise = l.ran, NeverTwice
		case testservice.Sent, testservice.Refused:
			positions, promise = l.sent, OneHistory
		case testservice.Set:
			positions, promise = l.set, NeverTwice
		case testservice.Fired:
			positions, promise = l.rang, Timers
		}
		if earlier := positions[e.ID]; earlier != 0 {
			j.broken(promise, "%s has %q at %d and %q at %d", address, l.at(earlier), earlier, e, i+1)
		}
		positions[e.ID] = i + 1
		if i > 0 && e.Time < s.Ledger[i-1].Time {
			j.broken(Clock, "%s has %q at %d after %q", address, e, i+1, s.Ledger[i-1])
		}
	}
	return l
}

func (j *judge) witness(l *ledger) {
	var sightings []sighting
	var turns []turn
	for _, c := range j.calls[l.address] {
		if position, ok := j.clientCall(l, c); ok {
			// A read sees the place between two entries.
			t := turn{2 * position, c}
			if c.Method == "peek" {
				t.place++
			}
			turns = append(turns, t)
			if o := c.outcome(); o != nil {
				sightings = append(sightings, sighting{c.sent(), o.Ended, t.place, c})
			}
		}
	}
	for _, e := range j.Exports {
		if e.Service != l.address {
			continue
		} else if position, ok := l.holds(e.Head); ok {
			sightings = append(sightings, sighting{e.Sent, e.Ended, 2*position + 1, e})
		} else {
			j.broken(OneHistory, "exported a state that is no part of the final ledger: %+v", e)
		}
	}
	falls(sightings, func(earlier, later sighting) {
		j.broken(NeverStale, "%v came before %v, which had ended when it was sent", later.what, earlier.what)
	})
	j.turns(turns)
	j.arrivals(l)
	j.departures(l)
	j.timers(l)
	j.ballast(l)
	j.times(l)
	if l.service.Kind == kindAnchor {
		j.shownTimes(l)
	}
}

// clientCall checks a client's call against the ledger, and returns where it had its turn, if that is known.
func (j *judge) clientCall(l *ledger, c *Call) (position int, ok bool) {
	position = l.ran[c.ID]
	if position != 0 {
		attempt, err := strconv.Atoi(l.at(position).Detail)
		switch {
		case c.Ancient:
			j.broken(NeverTwice, "a call too old to have a record ran: %v", c)
		case err != nil || attempt < 0 || attempt >= len(c.Attempts):
			j.broken(OneHistory, "a request that was never made ran at %d: %v", position, c)
		case c.Attempts[attempt].Result == Refusal:
			j.broken(HonestError, "request %d was refused (%+v), and ran at %d: %v", attempt, c.Attempts[attempt], position, c)
		}
	}
	o := c.outcome()
	if o == nil {
		return position, position != 0
	}
	if c.Method == "peek" && o.Result == Reply {
		if position, ok = l.holds(o.Body); !ok {
			j.broken(OneHistory, "read a state that is no part of the final ledger: %v", c)
		}
		return position, ok
	}
	j.outcome("", l, c.ID, c.Method, o.Result, o.Body, Period{c.sent(), o.Ended}, c.Deadline, c)
	return position, position != 0
}

// outcome checks what a caller, be it a client or a service, was told against the callee's ledger.
func (j *judge) outcome(caller string, callee *ledger, id, method string, result Result, body string, during Period, deadline time.Duration, call any) {
	position := callee.ran[id]
	excuse := map[string]string{"fail": testservice.Excuse, "trap": testservice.Excuse, "spin": "out of fuel"}[method]
	doomed := excuse != ""
	claimed, held := callee.holds(body)
	missed := deadline != 0 && result == Reject && body == sdk.ReasonDeadline
	if deadline != 0 && j.clocksWereRight(during.To) {
		if position != 0 && j.timeOf(callee.at(position)) > deadline+clockError {
			j.broken(CallDeadline, "its deadline was at %v, and it began at %v: %v", deadline, j.timeOf(callee.at(position)), call)
		} else if missed && during.To < deadline-clockError {
			j.broken(CallDeadline, "its deadline was at %v, and it had been rejected by %v: %v", deadline, during.To, call)
		}
	}
	switch {
	case doomed && position != 0:
		j.broken(Atomic, "a handler that failed left its entry at %d: %v", position, call)
	case result == Reject && position != 0:
		j.broken(HonestError, "rejected, and ran at %d: %v", position, call)
	case result == Reject && !missed && !(doomed && strings.Contains(body, excuse)) && !j.diskExcuses(method, body, during) &&
		!j.quotaExcuses(method, body, during) && !j.retirementExcuses(body, during, caller, callee.address):
		j.broken(NoReject, "rejected, and not by the service: %v", call)
	case result == Reject:
	case position == 0:
		j.broken(Saved, "confirmed, and not among the %d entries of %s: %v", len(callee.receipts)-1, callee.address, call)
	case result == Reply && (!held || claimed != position):
		j.broken(OneHistory, "%s has it at %v: %v", callee.address, callee.receipts[position], call)
	case result == Reply && method == "never":
		j.broken(OneOutcome, "a reply that was never given: %v", call)
	case result == NoReply && method != "never":
		j.broken(HonestError, "its reply was lost: %v", call)
	}
}

func defers(method string) bool {
	return method == "later" || method == "await" || method == "relay" || method == "hurry" || method == "bulk" || method == "never"
}

// A turn is the place of a client's call in its service's history.
type turn struct {
	place int
	call  *Call
}

// turns checks that along a service's history each session's numbers rise, and the epoch never falls.
func (j *judge) turns(turns []turn) {
	slices.SortFunc(turns, func(a, b turn) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.call.Number, b.call.Number))
	})
	last := map[string]*Call{}
	var newest *Call // the write with the highest epoch so far
	for _, t := range turns {
		c := t.call
		if before := last[c.Session]; before != nil && c.Session != "" && before.Number > c.Number {
			j.broken(InOrder, "%v ran before %v", before, c)
		}
		last[c.Session] = c
		o := c.outcome()
		if o == nil || o.Result != Reply {
			continue
		}
		if newest != nil && newest.outcome().Epoch > o.Epoch && !defers(newest.Method) {
			j.broken(OneOwner, "an earlier owner ran %v after %v", c, newest)
		} else if c.Method != "peek" && !defers(c.Method) {
			newest = c
		}
	}
}

// arrivals checks that all that ran was sent, and that each service's calls ran in the order of their sending.
func (j *judge) arrivals(l *ledger) {
	made := map[string]bool{}
	for _, c := range j.calls[l.address] {
		made[c.ID] = true
	}
	last := map[string]int{}
	for i, e := range l.service.Ledger {
		caller := j.ledgers[e.Peer]
		switch {
		case strings.HasSuffix(e.ID, "-undone"):
			j.broken(Atomic, "%s has %q, from a handler that failed", l.address, e)
		case e.Kind != testservice.Ran:
		case e.Peer == "" && !made[e.ID]:
			j.broken(OneHistory, "%s has %q at %d, which no client sent", l.address, e, i+1)
		case caller != nil:
			sent := caller.sent[e.ID]
			if sent == 0 || caller.at(sent).Peer != l.address {
				j.broken(OneHistory, "%s has %q at %d, which its caller never sent there", l.address, e, i+1)
			} else if caller.at(sent).Kind == testservice.Refused {
				j.broken(HonestError, "%s has %q at %d, which was refused", l.address, e, i+1)
			} else if sent < last[e.Peer] {
				j.broken(InOrder, "%s has %q at %d, after %s#%d", l.address, e, i+1, e.Peer, last[e.Peer])
			}
			last[e.Peer] = max(sent, last[e.Peer])
		}
	}
}

// departures checks that each call that a service made has one outcome, and that the callee agrees with it.
func (j *judge) departures(l *ledger) {
	results := map[string]Result{testservice.Replied: Reply, testservice.Rejected: Reject, testservice.NoReply: NoReply}
	for i, e := range l.service.Ledger {
		if e.Kind == testservice.Sent && l.ended[e.ID] == 0 {
			j.broken(OneOutcome, "%s has %q at %d, and no outcome", l.address, e, i+1)
		}
		if e.Kind == testservice.Refused && !strings.Contains(e.Detail, "no room") && j.Services[e.Peer].Doomed == 0 &&
			!j.diskExcuses("", e.Detail, Period{j.timeOf(e), j.timeOf(e)}) {
			j.broken(NoReject, "%s has %q at %d", l.address, e, i+1)
		}
		if e.Kind == testservice.Lost && !(j.retirementExcuses(e.Detail, Period{j.timeOf(l.at(max(1, l.sent[e.ID]))), j.timeOf(e)}, l.address, e.Peer) &&
			(j.visitedRetired(l.address) || j.visitedRetired(e.Peer))) {
			j.broken(HonestError, "%s has %q at %d, though that call was in no group that was retired", l.address, e, i+1)
		}
		result, isOutcome := results[e.Kind]
		if !isOutcome {
			continue
		}
		if sent := l.sent[e.ID]; sent == 0 || l.at(sent).Kind != testservice.Sent || l.at(sent).Peer != e.Peer {
			j.broken(OneOutcome, "%s has %q at %d, the outcome of no call", l.address, e, i+1)
		} else if callee := j.ledgers[e.Peer]; callee != nil {
			during := Period{j.timeOf(l.at(sent)), j.timeOf(e)}
			method, deadline := j.methodAndDeadline(l.at(sent))
			j.outcome(l.address, callee, e.ID, method, result, e.Detail, during, deadline, l.at(sent).String()+", then "+e.String())
		}
	}
}

// methodAndDeadline reads the entry of a call that a service has sent.
func (j *judge) methodAndDeadline(sent testservice.Entry) (method string, deadline time.Duration) {
	method, text, _ := strings.Cut(sent.Detail, " ")
	if at, err := strconv.ParseInt(text, 10, 64); err == nil {
		deadline = time.Unix(0, at).Sub(j.Start)
	}
	return method, deadline
}

// timeOf returns an entry's time in the run, as far as its service's clock was right.
func (j *judge) timeOf(e testservice.Entry) time.Duration { return time.Unix(0, e.Time).Sub(j.Start) }

func (j *judge) timers(l *ledger) {
	for i, e := range l.service.Ledger {
		if e.Kind == testservice.Fired && l.set[e.ID] == 0 {
			j.broken(Timers, "%s has %q at %d, which was cancelled, replaced or never set", l.address, e, i+1)
		}
		if e.Kind != testservice.Set {
			continue
		}
		due, _ := strconv.ParseInt(e.Detail, 10, 64)
		if rang := l.rang[e.ID]; rang == 0 {
			j.broken(Timers, "%s has %q at %d, which never fired", l.address, e, i+1)
		} else if l.at(rang).Time < due {
			j.broken(Timers, "%s has %q, which fired early: %q", l.address, e, l.at(rang))
		}
	}
}

// ballast checks that each block is as the last entry that touched it left it.
func (j *judge) ballast(l *ledger) {
	want := make([]int, l.service.Blocks)
	if len(want) == 0 {
		return
	}
	for _, r := range l.receipts[1:] {
		block, version := testservice.Churn(r, len(want))
		want[block] = version
	}
	for block, version := range l.service.Ballast {
		if version != want[block] {
			j.broken(Whole, "block %d of %s has version %d, not %d (-1 is absent, -2 garbled)", block, l.address, version, want[block])
		}
	}
}
