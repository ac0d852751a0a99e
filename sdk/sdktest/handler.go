package sdktest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"time"

	"meridian/sdk"
)

// A real grid's limits, in bytes.
const (
	maxBody    = 1 << 20
	maxContext = 3 << 10
	maxKey     = 512
	maxValue   = 1 << 20
	maxName    = 255
)

// maxTimeout is how far ahead a real grid lets a deferred reply's timeout be.
const maxTimeout = time.Hour

// A handling is the sdk.Host of one message. It works on a copy of the service's state.
type handling struct {
	state
	grid     *Grid
	service  *service
	caller   caller
	answer   answer   // of the current call, until it is deferred
	outgoing []func() // to be queued if the handler succeeds
}

var errTrap = errors.New("trap")

// atomically runs a handler, and keeps its effects only if it succeeds.
func (g *Grid) atomically(s *service, from caller, a answer, handler func(*handling, *sdk.Context) error) (err error) {
	h := &handling{grid: g, service: s, caller: from, answer: a, state: state{
		maps.Clone(s.store), maps.Clone(s.timers), maps.Clone(s.deferred), s.unanswered,
	}}
	defer func() {
		if r := recover(); r != nil {
			err = fmt.Errorf("%w: panic: %v", errTrap, r)
		}
	}()
	g.serial++
	if err := handler(h, sdk.NewContext(h, s.address, from.address, g.now, g.serial)); err != nil {
		return err
	}
	s.state = h.state
	g.queue = append(g.queue, h.outgoing...)
	return nil
}

func unknown(method string) error { return errors.New("unknown method " + method) }

func (g *Grid) runCall(s *service, from caller, method string, body []byte, a answer) {
	err := g.atomically(s, from, a, func(h *handling, c *sdk.Context) error {
		if s.Calls[method] == nil {
			return unknown(method)
		}
		reply, err := s.Calls[method](c, body)
		if err == nil && h.answer != nil {
			limit("a reply", len(reply), maxBody)
			h.reply(h.answer, reply)
		}
		return err
	})
	if err != nil {
		g.queue = append(g.queue, func() { a(sdk.Rejected, []byte(err.Error())) })
	}
}

func (g *Grid) runOutcome(s *service, callee, method string, o sdk.Outcome) {
	g.noteFailure(s, method, g.atomically(s, g.asCaller(callee), nil, func(_ *handling, c *sdk.Context) error {
		if s.Outcomes[method] == nil {
			return unknown(method)
		}
		return s.Outcomes[method](c, o)
	}))
}

func (g *Grid) runTimer(s *service, t timer) {
	g.noteFailure(s, t.method, g.atomically(s, caller{}, nil, func(_ *handling, c *sdk.Context) error {
		if s.Timers[t.method] == nil {
			return unknown(t.method)
		}
		return s.Timers[t.method](c, t.body)
	}))
}

// endDeferred ends a deferred call whose time has come: with the reply of its timeout's handler, or else with none.
// After a panic the call stays open, as it does while a real grid tries the handler again.
func (g *Grid) endDeferred(s *service, ticket uint64) {
	call := s.deferred[ticket]
	if call.named {
		err := g.atomically(s, caller{}, nil, func(h *handling, c *sdk.Context) error {
			if s.Timeouts[call.method] == nil {
				panic(unknown(call.method))
			}
			reply, err := s.Timeouts[call.method](c, sdk.Ticket(ticket), call.body)
			if _, open := h.deferred[ticket]; err != nil || !open {
				return err
			}
			limit("a reply", len(reply), maxBody)
			return h.ReplyTo(ticket, reply)
		})
		if g.noteFailure(s, call.method, err); err == nil {
			return
		} else if errors.Is(err, errTrap) {
			call.at = math.MaxInt64
			s.deferred[ticket] = call
			return
		}
	}
	delete(s.deferred, ticket)
	call.answer(sdk.NoReply, nil)
}

func (g *Grid) noteFailure(s *service, method string, err error) {
	if err != nil {
		g.Failures = append(g.Failures, fmt.Errorf("%s.%s: %w", s.address, method, err))
	}
}

func limit(what string, size, most int) {
	if size > most {
		panic(fmt.Sprintf("%s of %d bytes is too large: the limit is %d", what, size, most))
	}
}

func (h *handling) reply(a answer, body []byte) {
	body = bytes.Clone(body)
	h.outgoing = append(h.outgoing, func() { a(sdk.Replied, body) })
}

func (h *handling) Get(key string) ([]byte, bool) {
	limit("a key", len(key), maxKey)
	value, ok := h.store[key]
	return bytes.Clone(value), ok
}

func (h *handling) Put(key string, value []byte) {
	limit("a key", len(key), maxKey)
	limit("a value", len(value), maxValue)
	h.store[key] = bytes.Clone(value)
}

func (h *handling) Delete(key string) {
	limit("a key", len(key), maxKey)
	delete(h.store, key)
}

func (h *handling) Next(from, to string) (key string, value []byte, ok bool) {
	limit("a bound", max(len(from), len(to)), maxKey+1)
	for k := range h.store {
		if k >= from && (to == "" || k < to) && (!ok || k < key) {
			key, ok = k, true
		}
	}
	if !ok {
		return "", nil, false
	}
	return key, bytes.Clone(h.store[key]), true
}

func (h *handling) Call(address, method string, body []byte, onOutcome string, context []byte) error {
	return h.CallBy(0, address, method, body, onOutcome, context)
}

func (h *handling) CallBy(deadline int64, address, method string, body []byte, onOutcome string, context []byte) error {
	g, caller, callee := h.grid, h.service, h.grid.services[address]
	switch {
	case max(len(address), len(method), len(onOutcome)) > maxName || len(body) > maxBody || len(context) > maxContext:
		return sdk.ErrTooLarge
	case !callee.admits(caller.tenant):
		return sdk.ErrUnknownAddress
	case h.unanswered >= g.MaxUnanswered:
		return sdk.ErrNoRoom
	}
	h.unanswered++
	body, context = bytes.Clone(body), bytes.Clone(context)
	answer := func(status sdk.Status, reply []byte) {
		caller.unanswered--
		if onOutcome != "" {
			g.runOutcome(caller, address, onOutcome, sdk.Outcome{Status: status, Body: reply, Context: context})
		}
	}
	h.outgoing = append(h.outgoing, func() {
		if g.now += int64(g.Delay); deadline != 0 && deadline < g.now {
			g.queue = append(g.queue, func() { answer(sdk.Rejected, []byte(sdk.ReasonDeadline)) })
			return
		}
		g.runCall(callee, g.asCaller(caller.address), method, body, answer)
	})
	return nil
}

func (h *handling) Defer() uint64 {
	return h.deferCall(deferredCall{timer: timer{at: h.grid.now + int64(h.grid.ReplyDeadline)}})
}

func (h *handling) DeferUntil(at int64, onTimeout string, body []byte) uint64 {
	limit("a name", len(onTimeout), maxName)
	limit("a timeout's body", len(body), maxContext)
	if at > h.grid.now+int64(maxTimeout) {
		panic(fmt.Sprintf("a deferred reply's timeout is at most %v ahead", maxTimeout))
	}
	return h.deferCall(deferredCall{timer: timer{at, onTimeout, bytes.Clone(body)}, named: true})
}

func (h *handling) deferCall(call deferredCall) uint64 {
	if h.answer == nil {
		panic("only a call's handler may defer its reply, and only once")
	}
	ticket := h.grid.serial
	call.answer, h.answer = h.answer, nil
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
	}
	delete(h.deferred, ticket)
	h.reply(call.answer, body)
	return nil
}

func (h *handling) SetTimer(name string, at int64, method string, body []byte) {
	limit("a name", max(len(name), len(method)), maxName)
	limit("a timer's body", len(body), maxContext)
	h.timers[name] = timer{at, method, bytes.Clone(body)}
}

func (h *handling) CancelTimer(name string) {
	limit("a name", len(name), maxName)
	delete(h.timers, name)
}
