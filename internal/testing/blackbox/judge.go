package blackbox

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/blackbox/testservice"
)

// maxEvidence bounds the violations kept for each promise: one fork would otherwise give thousands.
const maxEvidence = 10

type judge struct {
	*Record
	violations []Violation
	counts     map[Promise]int
	calls      map[string][]*Call // by service
	ledgers    map[string]*ledger
}

// newJudge indexes a record's calls and ledgers.
func newJudge(r *Record) *judge {
	j := &judge{Record: r, counts: map[Promise]int{}, calls: map[string][]*Call{}, ledgers: map[string]*ledger{}}
	for _, c := range r.Calls {
		j.calls[c.Service] = append(j.calls[c.Service], c)
	}
	for _, address := range slices.Sorted(maps.Keys(r.Services)) {
		if s := r.Services[address]; s.Read && s.hasLedger() {
			j.ledgers[address] = j.index(address, s)
		}
	}
	return j
}

// Judge checks a record against the promises.
func Judge(r *Record) []Violation {
	j, addresses := newJudge(r), slices.Sorted(maps.Keys(r.Services))
	for _, c := range r.Calls {
		j.responses(c)
	}
	for _, address := range addresses {
		if l := j.ledgers[address]; l != nil {
			j.witness(l)
		} else if r.Services[address].Kind == kindCounter {
			j.counter(address)
		}
	}
	j.refusedProbes()
	j.banks()
	j.decisions()
	j.owners(addresses)
	j.deadlines()
	j.statuses()
	if r.Thorough {
		j.thorough(addresses)
	}
	return j.violations
}

func (j *judge) broken(p Promise, format string, args ...any) {
	if j.counts[p]++; j.counts[p] <= maxEvidence {
		j.violations = append(j.violations, Violation{p, fmt.Sprintf(format, args...)})
	}
}

// responses checks that the responses to one call tell one scenario.
func (j *judge) responses(c *Call) {
	first, service := c.outcome(), j.Services[c.Service]
	if c.refusedForGood() {
		if !(Period{c.sent(), c.end()}).overlapsAny(j.WrongClocks) {
			j.broken(Progress, "refused for its stamp, though all clocks had been right for a minute: %v", c)
		}
	} else if first == nil && c.Session != "" && !c.Ancient && !c.shed() && !slices.ContainsFunc(c.Attempts, Attempt.isLast) {
		j.broken(OneOutcome, "no outcome, though it was resent until long after the last fault: %v", c)
	}
	for _, a := range c.Attempts {
		switch {
		case a.Result == Garbled, a.Code == "too_large", a.Code == "unauthenticated", a.Code == "forbidden": // no call in the record earns these
			j.broken(HonestError, "a response that the documents don't allow: %+v for %v", a, c)
		case a.Code == unknownAddress && !service.doomedBy(a.Ended):
			j.broken(HonestError, "a live service's address was unknown: %v", c)
		case a.Result == Expired && !c.Ancient && !(c.Acknowledges && first != nil && first.Ended < a.Ended):
			if a.Ended-c.sent() < outcomeTTL && !service.doomedBy(a.Ended) {
				j.broken(OneOutcome, "the outcome was dropped early: %v", c)
			}
		case a.Result == Reject && service.mayBeDeleted() && !service.doomedBy(a.Ended) && !strings.Contains(a.Body, testservice.Excuse) && !j.lackedRoom(c):
			j.broken(NoReject, "rejected, and neither by the service nor for its deletion: %v", c)
		case a.Result == NoReply && c.Method != "never" && !service.doomedBy(a.Ended):
			j.broken(HonestError, "its reply was lost: %v", c)
		case a.Result == NoReply && j.endedEarly(Period{c.sent(), a.Ended}) && !service.doomedBy(a.Ended):
			j.broken(Limits, "its service was not given the time to reply: %v", c)
		case a.Result == Reply && c.Ancient:
			j.broken(NeverTwice, "a call too old to have a record had its turn: %v", c)
		case a.Result.isOutcome() && (a.Result != first.Result || a.Body != first.Body):
			j.broken(OneOutcome, "two outcomes, %+v and %+v, for %v", *first, a, c)
		case a.Result.isOutcome() && a.Result != NoReply && (a.Group != first.Group || a.Epoch != first.Epoch):
			j.broken(OneOwner, "said to have run in two places, %+v and %+v: %v", *first, a, c)
		}
	}
}

// refusedProbes reports the probes that the Go client has given up for overload. They ask for less than any service's share.
// It is one finding, so that thousands of them hide no other.
func (j *judge) refusedProbes() {
	refused := slices.DeleteFunc(slices.Clone(j.Calls), func(c *Call) bool { return c.Client != GoProbe || !c.shed() })
	if len(refused) > 0 {
		j.broken(Progress, "%d calls of the Go probes were refused for overload, such as %v", len(refused), refused[0])
	}
}

// lackedRoom reports whether a client's call was rejected for a full disk, and could be.
func (j *judge) lackedRoom(c *Call) bool {
	o := c.outcome()
	return o != nil && j.diskExcuses(c.Method, o.Body, Period{c.sent(), o.Ended})
}

// diskExcuses reports whether a call was under way while disks were full, writes, and was rejected for that reason.
func (j *judge) diskExcuses(method, reason string, call Period) bool {
	return method != "peek" && method != "get" && strings.Contains(reason, "disk") && call.overlapsAny(j.FullDisks)
}

// quotaExcuses reports whether a call was under way while its tenant had a quota of bytes, writes, and was rejected for that reason.
func (j *judge) quotaExcuses(method, reason string, call Period) bool {
	return method != "peek" && strings.Contains(reason, "quota") && call.overlapsAny(j.Quotas)
}

// floodExcuses reports whether a handler was refused a call to a service of a dead group, for which its own group had been filled.
func (j *judge) floodExcuses(o *Attempt, call Period, callee string) bool {
	return strings.Contains(o.Body, "no room") && slices.ContainsFunc(j.Floods, func(f Flood) bool {
		return o.Group == f.Sender && call.overlapsAny([]Period{f.Period}) && slices.Contains(f.Services, callee)
	})
}

// retirementExcuses reports whether a call between two services ended because a dead group was retired, and could. It must have
// been under way then, and one of its ends must have been on that group.
func (j *judge) retirementExcuses(reason string, call Period, caller, callee string) bool {
	return caller != "" && strings.Contains(reason, "retired") && slices.ContainsFunc(j.Retirements, func(r Retirement) bool {
		return call.overlapsAny([]Period{r.Doubt}) && slices.ContainsFunc(j.Moves, func(m *apiv1.Move) bool {
			return (m.Address == caller || m.Address == callee) && m.Destination == r.Group
		})
	})
}

// visitedRetired reports whether a service has been on a group that was retired while it was dead.
func (j *judge) visitedRetired(address string) bool {
	return slices.ContainsFunc(j.Moves, func(m *apiv1.Move) bool {
		return m.Address == address && slices.ContainsFunc(j.Retirements, func(r Retirement) bool { return r.Group == m.Destination })
	})
}

// outcomeTTL is how long the documents say that an outcome is kept.
const outcomeTTL = 5 * time.Minute

// replyTTL is the timeout that the witness gives a reply which it never gives, by its own time.
const replyTTL = 2 * time.Minute

// A sighting says that a number which never falls had this value at some moment between two times.
type sighting struct {
	from, to time.Duration
	value    int
	what     any
}

// falls reports each sighting that began after one with a higher value had ended. For a number that never
// falls that is all of linearizability, and needs no search.
func falls(sightings []sighting, report func(earlier, later sighting)) {
	slices.SortFunc(sightings, func(a, b sighting) int { return cmp.Compare(a.to, b.to) })
	highest := slices.Clone(sightings) // among those that have ended so far
	for i := 1; i < len(highest); i++ {
		if highest[i-1].value > highest[i].value {
			highest[i] = highest[i-1]
		}
	}
	for _, s := range sightings {
		ended := sort.Search(len(sightings), func(i int) bool { return sightings[i].to >= s.from })
		if ended > 0 && highest[ended-1].value > s.value {
			report(highest[ended-1], s)
		}
	}
}
