package sdktest

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"meridian/sdk"
)

// A handling is the sdk.Host of one message. It works on a copy of the service's state.
type handling struct {
	state
	grid     *Grid
	service  *service
	caller   caller
	answer   answer       // of the current call, until it is deferred
	fired    *timer       // the one whose handler this is
	doomed   []uint64     // the tickets that were open at the last Destroy
	response sdk.Response // of the request whose outcome this is

	// These are queued if the handler succeeds.
	calls, ownReply, replies []func()

	timerChanges, effectBytes int
	stoppedBy                 error
}

var (
	errTrap  = errors.New("trap")
	errPanic = fmt.Errorf("%w", errTrap) // a trap that has the service's own words
)

// handle runs a message's handler, after the migrations that an instance has missed.
func (g *Grid) handle(s *service, from caller, a answer, handler func(*handling, *sdk.Context) error) error {
	if err := g.wake(s); err != nil {
		return err
	}
	return g.atomically(s, from, a, handler)
}

// atomically runs a handler, and keeps its effects only if it succeeds.
func (g *Grid) atomically(s *service, from caller, a answer, handler func(*handling, *sdk.Context) error) (err error) {
	g.serial++
	h := &handling{grid: g, service: s, caller: from, answer: a, state: state{
		maps.Clone(s.store), maps.Clone(s.topics), maps.Clone(s.timers), maps.Clone(s.deferred), s.unanswered, s.migrated, s.incarnation,
	}}
	defer func() {
		if r := recover(); h.stoppedBy != nil {
			err = h.stoppedBy
		} else if r != nil {
			err = fmt.Errorf("%w: %s", errPanic, reason(fmt.Sprint("panic: ", r)))
		}
	}()
	if s.class != nil && !s.exists() {
		h.migrated = s.class.inForce
	}
	run := func() { err = handler(h, sdk.NewContext(h, s.address, from.address, g.now, g.serial)) }
	if g.onItsClock(run); err != nil || h.stoppedBy != nil {
		return err
	}
	h.placeTimers()
	h.endDestroyedTickets()
	s.state = h.state
	g.queue = append(g.queue, slices.Concat(h.calls, h.ownReply, h.replies)...)
	return nil
}

// clone never returns nil, since a real grid gives a handler none.
func clone(b []byte) []byte { return append([]byte{}, b...) }

func unknown(method string) error { return errors.New("unknown method " + method) }

func (g *Grid) runCall(s *service, from caller, method string, body []byte, a answer) {
	err := g.handle(s, from, a, func(h *handling, c *sdk.Context) error {
		if s.Calls[method] == nil {
			return unknown(method)
		}
		reply, err := s.Calls[method](c, body)
		if err == nil && h.answer != nil {
			h.limit("a reply", len(reply), maxBody)
			h.ownReply = append(h.ownReply, h.reply(h.answer, reply))
		}
		return err
	})
	if err != nil {
		text := rejection(err, s, from)
		g.queue = append(g.queue, func() { a(sdk.Rejected, []byte(text)) })
	}
}

// rejection is what a caller is told of a handler's error.
func rejection(err error, s *service, from caller) string {
	if !errors.Is(err, errTrap) {
		return reason(err.Error())
	} else if errors.Is(err, errPanic) && from.tenant != s.tenant { // its words stay within its tenant
		return "trap: unreachable"
	}
	return err.Error()
}

func (g *Grid) runOutcome(s *service, callee caller, method string, o sdk.Outcome, response sdk.Response) {
	incarnation := s.incarnation
	g.noteFailure(s, method, g.handle(s, callee, nil, func(h *handling, c *sdk.Context) error {
		if h.incarnation != incarnation { // a migration has destroyed it
			return nil
		} else if s.Outcomes[method] == nil {
			return unknown(method)
		}
		h.response = response
		return s.Outcomes[method](c, o)
	}))
}

func (g *Grid) runTimer(s *service, name string) {
	t := s.timers[name]
	if s.nextMigration() != "" { // which may cancel or replace the timer. Otherwise that is still due afterwards
		if err := g.wake(s); err != nil {
			delete(s.timers, name)
			g.noteFailure(s, t.method, err)
		}
		return
	}
	delete(s.timers, name)
	s.noteFiring(t, g.now)
	g.noteFailure(s, t.method, g.atomically(s, caller{}, nil, func(h *handling, c *sdk.Context) error {
		if h.fired = &t; s.Timers[t.method] == nil {
			return unknown(t.method)
		}
		return s.Timers[t.method](c, t.body)
	}))
}

// endDeferred ends a deferred call whose time has come: with the reply of its timeout's handler, or else with none.
// After a panic the call stays open, as it does while a real grid tries the handler again.
func (g *Grid) endDeferred(s *service, ticket uint64) {
	call := s.deferred[ticket]
	fired := call.timer
	call.at = math.MaxInt64
	s.deferred[ticket] = call
	s.noteFiring(fired, g.now)
	err := g.handle(s, caller{}, nil, func(h *handling, c *sdk.Context) error {
		if _, open := h.deferred[ticket]; !open { // a migration has ended it
			return nil
		}
		if h.fired = &fired; s.Timeouts[call.method] == nil {
			panic(unknown(call.method))
		}
		reply, err := s.Timeouts[call.method](c, sdk.Ticket(ticket), call.body)
		if _, open := h.deferred[ticket]; err != nil || !open {
			return err
		}
		h.limit("a reply", len(reply), maxBody)
		return h.ReplyTo(ticket, reply)
	})
	if g.noteFailure(s, call.method, err); err == nil || errors.Is(err, errTrap) {
		return
	}
	delete(s.deferred, ticket)
	call.answer(sdk.NoReply, []byte{})
}

func (g *Grid) noteFailure(s *service, method string, err error) {
	if err != nil {
		g.Failures = append(g.Failures, fmt.Errorf("%s.%s: %w", s.address, method, err))
	}
}

func (h *handling) reply(a answer, body []byte) func() {
	h.effectBytes += len(body)
	body = clone(body)
	return func() { a(sdk.Replied, body) }
}

func (h *handling) Get(key string) ([]byte, bool) {
	h.limit("a key", len(key), maxKey)
	value, ok := h.store[key]
	return slices.Clone(value), ok
}

func (h *handling) Put(key string, value []byte) {
	h.limit("a key", len(key), maxKey)
	h.limit("a value", len(value), maxValue)
	h.countWrite(key, value)
	h.store[key] = clone(value)
}

func (h *handling) Delete(key string) {
	h.limit("a key", len(key), maxKey)
	if _, ok := h.store[key]; ok {
		h.countWrite(key, nil)
	}
	delete(h.store, key)
}

func (h *handling) Next(from, to string) (key string, value []byte, ok bool) {
	h.limit("a bound", max(len(from), len(to)), maxKey+1)
	for k := range h.store {
		if k >= from && (to == "" || k < to) && (!ok || k < key) {
			key, ok = k, true
		}
	}
	if !ok {
		return "", nil, false
	}
	return key, clone(h.store[key]), true
}

func (h *handling) Call(address, method string, body []byte, onOutcome string, context []byte) error {
	return h.CallBy(0, address, method, body, onOutcome, context)
}

func (h *handling) CallBy(deadline int64, address, method string, body []byte, onOutcome string, context []byte) error {
	g, caller, callee := h.grid, h.service, h.grid.find(address)
	switch {
	case max(len(address), len(method), len(onOutcome)) > maxName || len(body) > maxBody || len(context) > maxContext:
		return sdk.ErrTooLarge
	case !callee.admits(caller.tenant):
		return sdk.ErrUnknownAddress
	case len(method) > maxMethod:
		return sdk.ErrTooLarge
	case h.unanswered >= g.MaxUnanswered || h.full(len(h.calls), body):
		return sdk.ErrNoRoom
	}
	h.unanswered++
	body, context = clone(body), clone(context)
	h.effectBytes += len(method) + len(body)
	incarnation := h.incarnation
	answer := func(status sdk.Status, reply []byte) {
		caller.unanswered--
		if onOutcome != "" && caller.incarnation == incarnation {
			g.runOutcome(caller, g.asCaller(address), onOutcome, sdk.Outcome{Status: status, Body: reply, Context: context}, sdk.Response{})
		}
	}
	h.calls = append(h.calls, func() {
		if g.now += int64(g.Delay); deadline != 0 && deadline < g.now {
			g.queue = append(g.queue, func() { answer(sdk.Rejected, []byte(sdk.ReasonDeadline)) })
			return
		}
		g.runCall(callee, g.asCaller(caller.address), method, body, answer)
	})
	return nil
}

func (h *handling) Defer() uint64 {
	return h.deferCall(deferredCall{})
}

func (h *handling) DeferUntil(at int64, onTimeout string, body []byte) uint64 {
	h.limit("a name", len(onTimeout), maxName)
	h.limit("a timeout's body", len(body), maxContext)
	if at > h.grid.now+int64(maxTimeout) {
		h.trap(fmt.Sprintf("a deferred reply's timeout is at most %v ahead", maxTimeout))
	}
	return h.deferCall(deferredCall{timer: h.newTimer(at, onTimeout, body), named: true})
}

func (h *handling) deferCall(call deferredCall) uint64 {
	if h.answer == nil {
		h.trap("only a call's handler may defer its reply, and only once")
	}
	ticket := h.grid.serial
	call.answer, h.answer = h.answer, nil
	call.caller, call.opened = h.caller.address, h.grid.now
	h.deferred[ticket] = call
	return ticket
}

func (h *handling) ReplyTo(ticket uint64, body []byte) error {
	call, ok := h.deferred[ticket]
	switch {
	case len(body) > maxBody:
		return sdk.ErrTooLarge
	case !ok:
		return sdk.ErrNoTicket
	case h.full(len(h.replies), body):
		return sdk.ErrNoRoom
	}
	delete(h.deferred, ticket)
	h.replies = append(h.replies, h.reply(call.answer, body))
	return nil
}
