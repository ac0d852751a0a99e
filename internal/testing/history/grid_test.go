package history

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidwall/btree"

	"meridian/internal/sandbox"
	"meridian/internal/testing/testservice"
	"meridian/internal/testing/workload"
)

var program = sync.OnceValues(func() (sandbox.Program, error) {
	module, err := testservice.Build(context.Background())
	if err != nil {
		return nil, err
	}
	engine, err := sandbox.NewEngine("")
	if err != nil {
		return nil, err
	}
	return engine.Load(module)
})

// A rig runs the real module in the real sandbox, and delivers its messages in whatever order the
// promises allow, or, where a test says so, in a way that breaks one.
type rig struct {
	t       *testing.T
	plan    *workload.Plan
	program sandbox.Program
	random  *rand.Rand
	stores  map[string]*btree.Map[string, []byte]
	queue   []*letter
	tickets []func(sandbox.Status, []byte)
	// tamper sees each call between services first, and reports whether it has dealt with it.
	tamper func(*letter) bool
	by     int64 // the deadline of every burst
}

type letter struct {
	sandbox.Message
	answer func(sandbox.Status, []byte)
}

func newRig(t *testing.T, plan *workload.Plan) *rig {
	p, err := program()
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{t: t, plan: plan, program: p, random: rand.New(rand.NewPCG(1, 2)), stores: map[string]*btree.Map[string, []byte]{}}
	for i, s := range plan.Services {
		for _, instance := range instancesOf(&s) {
			if r.stores[s.AddressOf(instance)] = new(btree.Map[string, []byte]); !s.Unfilled {
				r.post(i, instance, testservice.MethodFill, testservice.FillBody(ValuesOf(&s, instance), 0, uint32(s.Keys)), func(sandbox.Status, []byte) {})
			}
		}
	}
	r.deliver(0)
	return r
}

func instancesOf(s *workload.Service) []int32 {
	if s.IsPartition() {
		return s.Instances
	}
	return []int32{0}
}

func (r *rig) post(service int, instance int32, method string, body []byte, answer func(sandbox.Status, []byte)) {
	m := sandbox.Message{Self: r.plan.Services[service].AddressOf(instance), Method: []byte(method), Body: bytes.Clone(body)}
	r.queue = append(r.queue, &letter{m, answer})
}

// samePair returns the index of the first queued letter between the same two parties as l, or -1.
func (r *rig) samePair(l *letter) int {
	return slices.IndexFunc(r.queue, func(o *letter) bool { return o.Self == l.Self && o.Caller == l.Caller && o.Kind == l.Kind })
}

func (r *rig) take(i int) *letter {
	l := r.queue[i]
	r.queue = slices.Delete(r.queue, i, i+1)
	return l
}

// deliver runs letters until only so many are left.
func (r *rig) deliver(left int) {
	for len(r.queue) > left {
		i := r.random.IntN(len(r.queue))
		if r.queue[i].Kind == sandbox.KindCall {
			i = r.samePair(r.queue[i])
		}
		if l := r.take(i); l.Kind != sandbox.KindCall || l.Caller == "" || r.tamper == nil || !r.tamper(l) {
			r.run(l)
		}
	}
}

func (r *rig) run(l *letter) {
	h := &rigHost{rig: r, letter: l, store: r.stores[l.Self]}
	if _, err := r.program.Run(h, &l.Message, sandbox.MaxFuel); err != nil {
		r.t.Fatalf("%s: %s: %v", l.Self, l.Method, err)
	}
	if l.Kind == sandbox.KindCall && !h.deferred {
		l.answer(sandbox.Replied, h.reply)
	}
}

// play sends the plan's traffic from some generators, and returns what they find.
func (r *rig) play(generators int, beforeAudit func()) *Digest {
	var checkers []*Checker
	var sources []*workload.Source
	for i := range generators {
		share := workload.Share{Index: i, Of: generators}
		checkers, sources = append(checkers, NewChecker(r.plan, share, 1e6)), append(sources, r.plan.Sources(share, 1)...)
	}
	flying := map[*Flight]*Checker{}
	for more := true; more; r.deliver(40) {
		more = false
		for i, c := range checkers {
			if f := new(Flight); sources[i].Next(&f.Burst) {
				more, flying[f], f.By = true, c, r.by
				method, body := c.Send(f)
				r.post(f.Door(), f.DoorInstance(), method, body, func(_ sandbox.Status, reply []byte) {
					c.Replied(f, reply)
					delete(flying, f)
				})
			}
		}
	}
	r.deliver(0)
	for f, c := range flying {
		c.Lost(f, "no answer came")
	}
	total := new(Digest)
	for _, c := range checkers {
		total.Merge(c.Digest())
		for i := range c.ledgers {
			if len(c.ledgers[i].lines) > 0 {
				r.t.Errorf("%s: lines are left", c.name(i))
			}
		}
	}
	if beforeAudit != nil {
		beforeAudit()
	}
	total.Verify(r.plan, r.audit())
	return total
}

func (r *rig) audit() []*Account {
	changes := make([]*Account, len(r.plan.Services))
	for i := range changes {
		changes[i] = new(Account)
		for _, instance := range instancesOf(&r.plan.Services[i]) {
			r.post(i, instance, testservice.MethodAudit, testservice.AuditBody(0, 0), func(_ sandbox.Status, reply []byte) {
				*changes[i] = changes[i].Plus(Change(&r.plan.Services[i], instance, (&testservice.Reader{Rest: reply}).Audit()))
			})
		}
	}
	r.deliver(0)
	return changes
}

type rigHost struct {
	sandbox.Host // the witness sets no timers
	*rig
	letter   *letter
	store    *btree.Map[string, []byte]
	reply    []byte
	deferred bool
}

func (h *rigHost) Get(key []byte) ([]byte, bool) { return h.store.Get(string(key)) }

func (h *rigHost) Put(key, value []byte) error {
	h.store.Set(string(key), bytes.Clone(value))
	return nil
}

func (h *rigHost) Delete(key []byte) error {
	h.store.Delete(string(key))
	return nil
}

func (h *rigHost) Next(from, to []byte) (key, value []byte, ok bool) {
	h.store.Ascend(string(from), func(k string, v []byte) bool {
		key, value, ok = []byte(k), v, len(to) == 0 || k < string(to)
		return false
	})
	return key, value, ok
}

func (h *rigHost) Call(address, method, body, onOutcome, context []byte, deadline int64) error {
	if deadline != h.by {
		h.t.Errorf("a call has the deadline %d, and should have %d", deadline, h.by)
	}
	call := sandbox.Message{Self: string(address), Caller: h.letter.Self, Method: bytes.Clone(method), Body: bytes.Clone(body)}
	outcome := sandbox.Message{Kind: sandbox.KindOutcome, Self: call.Caller, Caller: call.Self, Method: bytes.Clone(onOutcome), Context: bytes.Clone(context)}
	h.queue = append(h.queue, &letter{call, func(status sandbox.Status, body []byte) {
		outcome.Status, outcome.Body = status, body
		h.queue = append(h.queue, &letter{Message: outcome})
	}})
	return nil
}

func (h *rigHost) Reply(body []byte) error {
	h.reply = bytes.Clone(body)
	return nil
}

func (h *rigHost) Defer() (uint64, error) {
	h.deferred, h.tickets = true, append(h.tickets, h.letter.answer)
	return uint64(len(h.tickets) - 1), nil
}

func (h *rigHost) DeferUntil(int64, []byte, []byte) (uint64, error) {
	panic("the witness names no timeouts")
}

func (h *rigHost) ReplyTo(ticket uint64, body []byte) error {
	h.tickets[ticket](sandbox.Replied, bytes.Clone(body))
	return nil
}
