package sandbox

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"meridian/internal/sandbox/guestbuild"
)

// A recorder is a Host that keeps a store, and writes down every other effect.
type recorder struct {
	store   map[string][]byte
	effects []string
	reply   []byte
	refusal error // of Put, Call and ReplyTo
}

func newRecorder() *recorder { return &recorder{store: map[string][]byte{}} }

func (r *recorder) note(format string, args ...any) error {
	r.effects = append(r.effects, fmt.Sprintf(format, args...))
	return nil
}

func (r *recorder) Get(key []byte) ([]byte, bool) {
	value, ok := r.store[string(key)]
	return value, ok
}

func (r *recorder) Put(key, value []byte) error {
	r.store[string(key)] = slices.Clone(value)
	return r.refusal
}

func (r *recorder) Delete(key []byte) error {
	delete(r.store, string(key))
	return nil
}

func (r *recorder) Next(from, to []byte) (key, value []byte, ok bool) {
	for _, k := range slices.Sorted(maps.Keys(r.store)) {
		if k >= string(from) && (len(to) == 0 || k < string(to)) {
			return []byte(k), r.store[k], true
		}
	}
	return nil, nil, false
}

func (r *recorder) Call(address, method, body, onOutcome, context []byte, _ int64) error {
	r.note("call %s.%s(%s) then %s(%x)", address, method, body, onOutcome, context)
	return r.refusal
}

func (r *recorder) Reply(body []byte) error {
	r.reply = append(r.reply[:0], body...)
	return nil
}

func (r *recorder) Defer() (uint64, error) { return 7, r.note("defer") }

func (r *recorder) DeferUntil(at int64, method, body []byte) (uint64, error) {
	return 7, r.note("defer until %d: %s(%s)", at, method, body)
}

func (r *recorder) ReplyTo(ticket uint64, body []byte) error {
	r.note("reply to %d: %s", ticket, body)
	return r.refusal
}

func (r *recorder) SetTimer(name []byte, at int64, method, body []byte) error {
	return r.note("timer %s at %d: %s(%s)", name, at, method, body)
}

func (r *recorder) CancelTimer(name []byte) error { return r.note("cancel %s", name) }

var (
	engine, _ = NewEngine("")

	probeCode = sync.OnceValues(func() ([]byte, error) { return guestbuild.Dir(context.Background(), "testdata/probe") })
	// The first instance stays, so that the module is compiled once.
	firstProbe = sync.OnceValues(func() (Program, error) {
		code, err := probeCode()
		if err != nil {
			return nil, err
		}
		return engine.Load(code)
	})
)

// probe returns a new instance of testdata/probe.
func probe(t testing.TB) Program {
	t.Helper()
	if _, err := firstProbe(); err != nil {
		t.Fatal(err)
	}
	code, _ := probeCode()
	return load(t, code)
}

func load(t testing.TB, code []byte) Program {
	t.Helper()
	p, err := engine.Load(code)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func callOf(method, body string) *Message {
	return &Message{Method: []byte(method), Body: []byte(body), Self: "me", Caller: "you", Now: 1000, Seed: 1}
}

// A result is all that a caller can tell of a run.
type result struct {
	reply, err string
	used       int64
}

func runOn(p Program, h *recorder, m *Message) result {
	h.reply = nil
	used, err := p.Run(h, m, initFuel)
	if err != nil {
		return result{err: err.Error(), used: used}
	}
	return result{reply: string(h.reply), used: used}
}

func runCall(p Program, method, body string) result {
	return runOn(p, newRecorder(), callOf(method, body))
}
