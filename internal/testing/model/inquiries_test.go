package model_test

import (
	"fmt"
	"hash/maphash"
	"testing"

	"meridian/internal/testing/model"
)

// This is a model of the inquiries that follow the retirement of a dead group (host/retire.go), with one caller and
// one callee. It has no groups: messages arrive in any order, which covers every route that moves could give them.
// A retirement loses any of the messages that are on their way, or its group comes back with them at any time. It may also be a revival of the callee, which loses its
// records, or of the caller, which waits again for all of its calls.

func TestInquiriesKeepEveryPromise(t *testing.T) {
	r := model.Search(inquiries{}, exchange{})
	if t.Log(r); r.Finding != "" {
		t.Fail()
	}
}

func TestEachRuleOfInquiriesIsNeeded(t *testing.T) {
	for _, without := range []rule{inquiring, dropping, keeping, doubting, flushing} {
		r := model.Search(inquiries{without}, exchange{})
		if t.Logf("without the rule that %s: %v", without, r); r.Finding == "" {
			t.Fail()
		}
	}
}

const (
	inquiring rule = "a caller inquires after a retirement"
	dropping  rule = "a callee drops a call that it has skipped"
	keeping   rule = "a callee that has skipped a call never forgets its caller"
	doubting  rule = "a call from before a revival is never taken to have not run"
	flushing  rule = "a callee rejects a call only once no live group has it"
)

const (
	inquiryCalls = 3
	retirements  = 2
)

type inquiries struct{ without rule }

// A callSet has bit n for call n. Calls are numbered from 1.
type callSet uint8

func (s callSet) has(n uint8) bool { return s&(1<<n) != 0 }

// An exchange is the state of the caller, of the callee, and of the messages between them.
type exchange struct {
	sent, retired uint8
	unanswered    callSet
	beforeRevival callSet // of either end
	inherited     callSet // from the lost caller
	after         [inquiryCalls + 1]uint8

	lastRun         uint8
	skipped         bool
	early, deferred callSet

	// On their way.
	calls, replies, rejects, losts callSet
	forget                         uint8 // the caller's consent to forget this call
	inquiry                        [retirements]struct {
		about callSet
		last  uint8
	}

	// What really happened, and the calls that the caller has been told will not run from now on.
	ran, ended callSet
	touched    callSet // by a dead group
	broken     string
}

type action string

func (a action) String() string { return string(a) }

func (m inquiries) Next(x *exchange, yield func(action, *exchange)) {
	step := func(possible bool, name string, n uint8, take func(*exchange)) {
		if next := *x; possible {
			take(&next)
			yield(action(fmt.Sprintf(name, n)), &next)
		}
	}
	step(x.sent < inquiryCalls, "call %d is sent", x.sent+1, (*exchange).send)
	step(x.unanswered == 0 && x.lastRun != 0 && (!x.skipped || m.without == keeping), "the caller consents to forget %d", x.lastRun,
		func(x *exchange) { x.forget = x.lastRun })
	step(x.forget != 0, "the consent to forget %d arrives", x.forget, func(x *exchange) {
		if x.forget == x.lastRun {
			x.lastRun, x.skipped = 0, false
		}
		x.forget = 0
	})
	for n := uint8(1); n <= x.sent; n++ {
		bit := callSet(1) << n
		step(x.calls.has(n), "call %d arrives", n, func(x *exchange) { x.calls &^= bit; m.onCall(x, n) })
		step(x.deferred.has(n), "call %d is answered", n, func(x *exchange) { x.deferred &^= bit; x.replies |= bit })
		step(x.replies.has(n), "reply %d arrives", n, func(x *exchange) { x.replies &^= bit; x.onOutcome(n) })
		step(x.losts.has(n), "lost %d arrives", n, func(x *exchange) { x.losts &^= bit; x.onOutcome(n) })
		step(x.rejects.has(n), "reject %d arrives", n, func(x *exchange) {
			if x.rejects &^= bit; x.unanswered.has(n) && x.ran.has(n) {
				x.broken = "a call that ran was rejected"
			} else if x.unanswered.has(n) && (x.touched|x.beforeRevival)&(2*bit-1) == 0 {
				x.broken = "a call was rejected though no dead group had it, or one before it"
			}
			x.onOutcome(n)
		})
	}
	for i := range uint8(retirements) {
		step(x.inquiry[i].about != 0, "inquiry %d arrives", i, func(x *exchange) { m.onInquiry(x, i) })
	}
	for lost := callSet(0); lost < 2<<x.sent; lost += 2 {
		step(x.retired < retirements, "a group is retired with the messages of calls %04b", uint8(lost), func(x *exchange) { m.retire(x, lost) })
		step(x.retired < retirements && lost&^x.calls == 0, "a group is retired that will come back with calls %04b", uint8(lost), func(x *exchange) {
			x.touched |= lost
			m.retire(x, 0)
		})
	}
	step(x.early&x.inherited != 0, "the lost caller's early calls %04b are given up", uint8(x.early), func(x *exchange) { x.early &^= x.inherited })
	all := callSet(2)<<x.sent - 2
	step(x.retired == 0, "the callee is revived after call %d", x.sent, func(x *exchange) {
		x.beforeRevival, x.lastRun, x.early, x.deferred = all, 0, 0, 0
		m.retire(x, 0)
	})
	step(x.retired == 0, "the caller is revived after call %d", x.sent, func(x *exchange) {
		x.beforeRevival, x.inherited, x.unanswered = all, all, all
		m.retire(x, 0)
	})
}

func (x *exchange) send() {
	if x.sent++; x.unanswered != 0 && !x.inherited.has(x.sent-1) {
		x.after[x.sent] = x.sent - 1
	}
	x.unanswered |= 1 << x.sent
	x.calls |= 1 << x.sent
}

func (x *exchange) onOutcome(n uint8) {
	x.unanswered &^= 1 << n
	x.ended |= 1 << n
}

func (m inquiries) retire(x *exchange, lost callSet) {
	x.touched |= x.calls & lost
	x.calls, x.replies, x.rejects, x.losts = x.calls&^lost, x.replies&^lost, x.rejects&^lost, x.losts&^lost
	if x.unanswered != 0 && m.without != inquiring {
		x.inquiry[x.retired].about, x.inquiry[x.retired].last = x.unanswered, x.sent
	}
	x.retired++
}

func (m inquiries) onCall(x *exchange, n uint8) {
	switch {
	case x.skipped && n <= x.lastRun && m.without != dropping:
	case x.inherited.has(n) && !x.inherited.has(x.lastRun):
	case x.lastRun < x.after[n]:
		x.early |= 1 << n
	case x.ran>>n != 0 || x.ended.has(n):
		x.broken = "a call ran out of order, or after its outcome"
	default:
		x.lastRun, x.ran, x.deferred = n, x.ran|1<<n, x.deferred|1<<n
		m.releaseEarly(x)
	}
}

func (m inquiries) releaseEarly(x *exchange) {
	if n := x.lastRun + 1; x.early.has(n) {
		x.early &^= 1 << n
		m.onCall(x, n)
	}
}

func (m inquiries) onInquiry(x *exchange, i uint8) {
	q := x.inquiry[i]
	upTo := func(n uint8) callSet { return 2<<n - 1 }
	mayHaveRun := upTo(x.lastRun)
	if m.without != doubting {
		mayHaveRun |= x.beforeRevival
	}
	if q.about&^mayHaveRun != 0 && x.calls&upTo(q.last)&^x.touched != 0 && m.without != flushing {
		return // it comes again
	}
	x.inquiry[i].about, x.inquiry[i].last = 0, 0
	x.rejects |= q.about &^ x.deferred &^ mayHaveRun
	x.losts |= q.about &^ x.deferred & mayHaveRun
	if q.last > x.lastRun {
		x.lastRun, x.skipped, x.early = q.last, true, x.early&^upTo(q.last)
		m.releaseEarly(x)
	}
}

func (inquiries) Key(x *exchange) uint64 { return maphash.Comparable(seed, *x) }

func (inquiries) Finding(x *exchange) string {
	atRest := x.calls|x.replies|x.rejects|x.losts|x.deferred|x.early&x.inherited|x.inquiry[0].about|x.inquiry[1].about == 0
	if x.broken == "" && atRest && x.unanswered|x.early != 0 {
		return "at rest a call has no outcome, or still waits"
	}
	return x.broken
}
