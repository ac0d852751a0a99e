// Package sdktest runs services as ordinary Go, for go test.
//
// A Grid keeps the rules that a service can observe: handlers are atomic, calls
// run in order and have exactly one outcome, deferred replies expire, and timers
// fire when the test moves the clock. It differs from a real grid in these ways:
//
//   - There is no limit on fuel, memory, call depth or stored bytes, and nothing is refused for load.
//   - Package variables are not put back after each message, and the files, network and time zone are the machine's.
//   - Two services are the same code if their handlers have the same names and come from the same lines of source.
//   - A handler that fails is not tried again: see Grid.Failures.
package sdktest

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"meridian/sdk"
)

// A Grid is a set of services and a clock. It is not safe for concurrent use.
type Grid struct {
	// MaxUnanswered bounds each service's unanswered calls. Lower it to see sdk.ErrNoRoom.
	MaxUnanswered int
	// Delay is how far the clock moves while a call between services is on its way. Raise it to see deadlines pass.
	// Timers that fall due meanwhile fire at the next Advance.
	Delay time.Duration
	// Failures are the errors of outcome, timer and timeout handlers, which have no caller to tell. A real grid
	// would try those again that have panicked.
	Failures []error
	// Repeats has each request to the outside sent twice unless it is AtMostOnce, as a real grid may after a failure.
	Repeats bool

	services map[string]*service
	classes  map[string]*class
	tenants  []string
	servers  map[string]http.Handler // by HOST:PORT
	secrets  map[string]secret
	requests uint64 // made so far
	queue    []func()
	now      int64
	serial   uint64 // the source of seeds and tickets
	entry    uint64 // see timers.go
}

type service struct {
	*sdk.Service // an instance shares this and its access with its class
	address      string
	class        *class // or nil
	*access
	state
	passing []timerName // see placeTimers
}

// state is what a handler may change, and what a failed one leaves as it was.
type state struct {
	store       map[string][]byte
	topics      map[string][]string
	timers      map[string]timer
	deferred    map[uint64]deferredCall
	unanswered  int
	migrated    []string // the migrations that it has run, or was born with
	incarnation int      // how often it has been destroyed
}

type deferredCall struct {
	timer
	named  bool // by DeferUntil; otherwise the timer has only a time
	answer answer
	caller string // empty for a client
	opened int64
}

// An answer takes a call's outcome to its caller.
type answer func(sdk.Status, []byte)

// maxSteps turns services that call each other for ever into a failed test.
const maxSteps = 1_000_000

// New returns an empty grid, whose clock stands at the start of the year 2000.
func New() *Grid {
	return &Grid{
		MaxUnanswered: 1024,
		services:      map[string]*service{},
		classes:       map[string]*class{},
		servers:       map[string]http.Handler{},
		secrets:       map[string]secret{},
		now:           time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(),
	}
}

// Deploy puts a service at an address. If there is one, this upgrades it and keeps its state.
func (g *Grid) Deploy(address string, s sdk.Service) {
	if len(address) > maxAddress {
		panic(tooLarge("sdktest: an address", len(address), maxAddress))
	}
	if g.classes[address] != nil || strings.Contains(address, "@") {
		panic("sdktest: " + address + " is a class or an instance: use DeployClass")
	}
	if g.services[address] == nil {
		g.services[address] = &service{Service: new(sdk.Service), address: address, access: &access{tenant: g.tenantOf(address)}, state: newState()}
	}
	*g.services[address].Service = s
}

func newState() state {
	return state{store: map[string][]byte{}, topics: map[string][]string{}, timers: map[string]timer{}, deferred: map[uint64]deferredCall{}}
}

// Stored returns what a service has stored under key.
func (g *Grid) Stored(address, key string) (value string, ok bool) {
	if s := g.services[address]; s != nil {
		b, ok := s.store[key]
		return string(b), ok
	}
	return "", false
}

// Now returns the grid's time.
func (g *Grid) Now() time.Time { return time.Unix(0, g.now) }

// Errors of a client's call, besides a Reject and sdk.ErrUnknownAddress.
var (
	ErrNoReply    = errors.New("the call ran, and gave no reply")
	ErrUnanswered = errors.New("the call has no outcome yet")
)

// A Reject is the error of a call that had no effect: the reason.
type Reject string

func (r Reject) Error() string { return string(r) }

// A Pending is a client's call.
type Pending struct {
	reply string
	err   error
}

// Result returns the call's outcome, or ErrUnanswered.
func (p *Pending) Result() (reply string, err error) { return p.reply, p.err }

func (p *Pending) answer(status sdk.Status, body []byte) {
	switch status {
	case sdk.Replied:
		p.reply, p.err = string(body), nil
	case sdk.Rejected:
		p.err = Reject(body)
	case sdk.NoReply:
		p.err = ErrNoReply
	}
}

// Call makes a client's call, runs all that follows from it, and returns its outcome.
// Its token has no tenant, and the subject "test".
func (g *Grid) Call(address, method, body string) (reply string, err error) {
	return g.As("", "test").Call(address, method, body)
}

// Call is Grid.Call with the client's token.
func (c Client) Call(address, method, body string) (reply string, err error) {
	p := c.Start(address, method, body)
	c.grid.Run()
	return p.Result()
}

// Start queues a client's call and runs nothing. Several that are started before
// one Run overlap.
func (g *Grid) Start(address, method, body string) *Pending {
	return g.As("", "test").Start(address, method, body)
}

// Start is Grid.Start with the client's token.
func (c Client) Start(address, method, body string) *Pending {
	g, callee := c.grid, c.grid.find(address)
	if !callee.admits(c.tenant) {
		return &Pending{err: sdk.ErrUnknownAddress}
	}
	if len(method) > maxMethod || len(body) > maxBody {
		return &Pending{err: sdk.ErrTooLarge}
	}
	p := &Pending{err: ErrUnanswered}
	g.queue = append(g.queue, func() { g.runCall(callee, c.caller, method, []byte(body), p.answer) })
	return p
}

// Run delivers calls and outcomes until there are none. The clock stands still, but for Delay.
func (g *Grid) Run() {
	for steps := 0; len(g.queue) > 0; steps++ {
		if steps == maxSteps {
			panic("sdktest: the services never stop calling")
		}
		step := g.queue[0]
		g.queue = g.queue[1:]
		g.entry++
		step()
	}
}

// Advance moves the clock, firing timers and the timeouts of deferred replies as they fall due.
func (g *Grid) Advance(d time.Duration) {
	end := g.now + int64(d)
	for range maxSteps {
		g.Run()
		e, ok := g.nextEvent()
		if !ok || e.at > end {
			g.now = max(g.now, end)
			return
		}
		if e.at > g.now || e.setIn == g.entry {
			g.entry++
		}
		g.now = max(g.now, e.at)
		e.happen()
	}
	panic("sdktest: the timers never stop firing")
}

type event struct {
	timer
	happen func()
}

// nextEvent returns the earliest timer or timeout. Ties go by address and name.
func (g *Grid) nextEvent() (event, bool) {
	var events []event
	for _, address := range slices.Sorted(maps.Keys(g.services)) {
		s := g.services[address]
		for _, name := range slices.Sorted(maps.Keys(s.timers)) {
			events = append(events, event{s.timers[name], func() { g.runTimer(s, name) }})
		}
		for _, ticket := range slices.Sorted(maps.Keys(s.deferred)) {
			if call := s.deferred[ticket]; call.named {
				events = append(events, event{call.timer, func() { g.endDeferred(s, ticket) }})
			}
		}
	}
	if len(events) == 0 {
		return event{}, false
	}
	return slices.MinFunc(events, func(a, b event) int { return a.compare(b.timer) }), true
}
