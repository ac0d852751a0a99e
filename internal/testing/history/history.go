// Package history checks the promises from what callers saw, as the answers come and in bounded memory.
//
// The services are witnesses: a reply gives the call's position among those that its callee has run, and
// the callee's hash chain before it. The checker knows the call's body, so it knows the chain after it.
// Each answer is thus one link, from (position-1, chain before) to (position, chain after).
//
// The links are not kept. Each adds hash(its end) - hash(its start) to a sum, and if they form one
// unbroken path, all but the two ends cancel. So when a service is read back at the end, one comparison
// shows that its state descends from exactly the calls that were answered, each once. Sums add, so any
// number of generators can check side by side and exchange a few words for each service.
//
// What a sum can't show is checked at once, while the call is still in memory: that a caller's calls ran
// in the order it made them, and that no call ran on a state older than one already seen.
//
// Memory grows with the services and instances, their keys and the calls in flight, and not with the length of the run.
package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

// A Checker encodes one generator's calls and checks their answers. It is safe for concurrent use.
type Checker struct {
	plan            *workload.Plan
	share           workload.Share
	roundsPerSecond float64
	ledgers         []ledger

	mu         sync.Mutex
	violations Violations
	rejects    map[string]int64
}

// NewChecker returns a Checker for services that have just been filled. It turns a call's work into
// rounds at the given rate.
func NewChecker(plan *workload.Plan, share workload.Share, roundsPerSecond float64) *Checker {
	c := &Checker{plan: plan, share: share, roundsPerSecond: roundsPerSecond, rejects: map[string]int64{}}
	c.ledgers = make([]ledger, len(plan.Services))
	for i := range c.ledgers {
		c.ledgers[i].service, c.ledgers[i].shares = &plan.Services[i], uint32(share.Of)
	}
	return c
}

// A Flight is a burst from when it is sent until it has its outcome. It may then be used again.
type Flight struct {
	workload.Burst
	Probe bool  // it is sent beside a client's other calls, in no order with them
	By    int64 // the deadline of all its calls, in Unix nanoseconds, or 0

	calls                     []call
	body, request, step, room []byte
}

// A Tally counts what became of a Flight's calls. Those that a rejected call would have led to were never
// made, and count as rejected too.
type Tally struct{ Answered, Rejected, Unknown int }

// Send notes that f is about to be sent, and returns the call to make at its door. The body is valid
// until f has its outcome. Flights for one door must be sent in the order in which they are given here.
func (c *Checker) Send(f *Flight) (method string, body []byte) {
	f.calls = slices.Grow(f.calls[:0], len(f.Calls))[:len(f.Calls)]
	f.body = f.body[:0]
	for first := 0; first < len(f.Calls); first += f.Depth {
		c.encode(f, first)
		f.body = append(f.body, f.step...)
	}
	if f.Query {
		c.ledgers[f.Calls[0].Callee].sendQuery(&f.calls[0], f.Calls[0].Instance, f.Calls[0].Keys[0])
		return testservice.MethodQuery, f.room
	}
	for i := range f.calls {
		c.ledgers[f.Calls[i].Callee].send(&f.calls[i], f.line(i))
	}
	if f.Caller == workload.Client {
		return testservice.MethodCall, f.room
	}
	return testservice.MethodDrive, f.body
}

// encode leaves in f.step the step for a first call, and in f.room the body that its callee will get.
// Each call holds the next one's step, so it works from the last.
func (c *Checker) encode(f *Flight, first int) {
	rounds := uint64(f.Work.Seconds() * c.roundsPerSecond)
	f.step = f.step[:0]
	for i := first + f.Depth - 1; i >= first; i-- {
		planned := &f.Calls[i]
		request := testservice.Request{ID: testservice.Mix(f.ID + uint64(i)), Rounds: rounds, Write: f.Write, Keys: planned.Keys, Onward: f.step}
		f.request = request.Append(f.request[:0])
		f.room = testservice.Pad(f.room, f.request, planned.Payload)
		f.calls[i] = call{sum: testservice.Sum(f.room)}
		if f.step = f.step[:0]; f.By != 0 {
			f.step = testservice.AppendDeadline(f.step, f.By)
		}
		f.step = testservice.AppendStep(f.step, c.plan.Services[planned.Callee].AddressOf(planned.Instance), planned.Payload, f.request)
	}
}

func (f *Flight) line(i int) lineID {
	id := lineID{int32(f.CallerOf(i)), f.InstanceOf(i), f.Calls[i].Instance, driven}
	if f.Probe {
		id.cause = probed
	} else if i%f.Depth > 0 {
		id.cause = relayed
	}
	return id
}

// Replied checks the reply to f.
func (c *Checker) Replied(f *Flight, reply []byte) Tally {
	if f.Query {
		c.queried(f, reply)
		return c.land(f, "the reply is malformed")
	}
	if f.Caller == workload.Client {
		c.follow(f, 0, testservice.Result{Body: reply})
		return c.land(f, "the reply is malformed")
	}
	for r := (testservice.Reader{Rest: reply}); len(r.Rest) > 0; {
		result := r.Result()
		switch first := result.Step * f.Depth; {
		case r.Bad || first >= len(f.calls):
			c.violate(Wrong, "%s gave a malformed reply to a drive call", c.name(f.Caller))
		case f.calls[first].fate != unknown:
			c.violate(Repeated, "%s got two outcomes for one call to %s", c.name(f.Caller), c.name(f.Calls[first].Callee))
		default:
			c.follow(f, first, result)
		}
	}
	return c.land(f, "the reply leaves it out")
}

// Rejected notes that f had no effect at its door.
func (c *Checker) Rejected(f *Flight, reason string) Tally {
	c.reject(f, 0, len(f.calls), reason)
	return c.land(f, "")
}

// Lost notes that f will never have an outcome that says what its calls did.
func (c *Checker) Lost(f *Flight, why string) Tally { return c.land(f, why) }

// follow checks the result of a first call, and of the calls that it led to.
func (c *Checker) follow(f *Flight, first int, result testservice.Result) {
	var callerPosition uint64
	for i, end := first, first+f.Depth; i < end; i++ {
		switch result.Status {
		case testservice.Replied:
		case testservice.Rejected, testservice.Refused:
			c.reject(f, i, end, string(result.Body))
			return
		default:
			return
		}
		r := testservice.Reader{Rest: result.Body}
		receipt := r.Receipt(f.Write)
		if i+1 < end {
			result = r.Result()
		}
		if r.Bad || len(r.Rest) > 0 || receipt.Position == 0 {
			c.violate(Wrong, "%s gave a malformed reply", c.name(f.Calls[i].Callee))
			return
		}
		if i > first {
			f.calls[i].rank = callerPosition
		}
		if kind, text := c.ledgers[f.Calls[i].Callee].answer(&f.calls[i], receipt, f.Write, f.Calls[i].Keys); kind != "" {
			c.violate(kind, "%s, called by %s at %v, %s", c.plan.Services[f.Calls[i].Callee].AddressOf(f.Calls[i].Instance), c.name(f.CallerOf(i)), f.Due, text)
		}
		callerPosition = receipt.Position
	}
}

// maxReasons bounds the distinct reasons for rejects that are counted by name.
const maxReasons = 20

func (c *Checker) reject(f *Flight, from, to int, reason string) {
	for i := from; i < to; i++ {
		c.ledgers[f.Calls[i].Callee].drop(&f.calls[i], rejected)
	}
	if strings.Contains(reason, testservice.Damaged) {
		c.violate(NotWhole, "%s rejected a call: %s", c.name(f.Calls[from].Callee), reason)
	}
	if f.By == 0 && strings.Contains(reason, grid.ReasonDeadline) {
		c.violate(Wrong, "a call to %s had no deadline, and was rejected for it", c.name(f.Calls[from].Callee))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.rejects) >= maxReasons && c.rejects[reason] == 0 {
		if code, _, _ := strings.Cut(reason, ": "); strings.HasPrefix(code, "refused (") { // the gateway has only a few
			reason = code + ": other reasons"
		} else {
			reason = "other reasons"
		}
	}
	c.rejects[reason] += int64(to - from)
}

// land counts f's calls, and gives up on those that still have no outcome.
func (c *Checker) land(f *Flight, why string) (t Tally) {
	for i := range f.calls {
		switch f.calls[i].fate {
		case answered:
			t.Answered++
		case rejected:
			t.Rejected++
		default:
			t.Unknown++
			c.ledgers[f.Calls[i].Callee].drop(&f.calls[i], unknown)
			c.violate(Lost, "the call from %s to %s at %v has no known outcome: %s", c.name(f.CallerOf(i)), c.name(f.Calls[i].Callee), f.Due, why)
		}
	}
	return t
}

func (c *Checker) name(service int) string {
	if service == workload.Client {
		return "a client"
	}
	return c.plan.Services[service].Address
}

func (c *Checker) violate(kind Kind, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.violations.Add(kind, format, args...)
}

// A Kind is one way to break a promise.
type Kind string

// The kinds that this package finds.
const (
	Lost      Kind = "lost"      // a call has no outcome, or one that was answered left no trace
	Repeated  Kind = "repeated"  // a call ran twice, or ran and was rejected
	Reordered Kind = "reordered" // a caller's calls ran in another order than it made them
	Forked    Kind = "forked"    // a call ran on a stale copy of its service
	NotWhole  Kind = "not whole" // the values are not those that the answered calls wrote
	Wrong     Kind = "wrong"     // a reply is not one that the service can have given
)

// Violations counts broken promises, and describes the first few of each kind.
type Violations struct {
	Counts   map[Kind]int64    `json:"counts,omitempty"`
	Examples map[Kind][]string `json:"examples,omitempty"`
}

const maxExamples = 10

// Add notes one violation.
func (v *Violations) Add(kind Kind, format string, args ...any) {
	if v.Counts[kind] >= maxExamples {
		v.Counts[kind]++
		return
	}
	v.Merge(Violations{map[Kind]int64{kind: 1}, map[Kind][]string{kind: {fmt.Sprintf(format, args...)}}})
}

// Merge adds other's violations to v.
func (v *Violations) Merge(other Violations) {
	if v.Counts == nil {
		v.Counts, v.Examples = map[Kind]int64{}, map[Kind][]string{}
	}
	for kind, n := range other.Counts {
		v.Counts[kind] += n
		examples := append(v.Examples[kind], other.Examples[kind]...)
		v.Examples[kind] = examples[:min(len(examples), maxExamples)]
	}
}

// Lines describes the violations. It is empty, and not nil, if there are none.
func (v *Violations) Lines() []string {
	lines := []string{}
	for _, kind := range slices.Sorted(maps.Keys(v.Counts)) {
		for _, example := range v.Examples[kind] {
			lines = append(lines, fmt.Sprintf("%s: %s", kind, example))
		}
		if more := v.Counts[kind] - int64(len(v.Examples[kind])); more > 0 {
			lines = append(lines, fmt.Sprintf("%s: and %d more", kind, more))
		}
	}
	return lines
}
