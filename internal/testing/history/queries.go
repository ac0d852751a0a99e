package history

import (
	"fmt"

	"meridian/internal/testing/testservice"
)

// A query adds no link. It tells the position of the state that it has read, and one value's version. Both are held against
// what had been answered when it was sent. And no later call or query may come from an earlier position, or that state was never committed.

// Stale means that a query has missed a call that was confirmed before it, or what an earlier query had seen.
const Stale Kind = "stale"

func (l *ledger) sendQuery(c *call, instance int32, key uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.callee = l.witness(instance)
	c.floor, c.written = c.callee.reached(), c.callee.versions[key/l.shares]
}

// reached returns the highest position that has been seen.
func (w *witness) reached() uint64 { return max(w.highest, w.shown) }

func (c *Checker) queried(f *Flight, reply []byte) {
	r, planned := testservice.Reader{Rest: reply}, &f.Calls[0]
	receipt := r.Receipt(false)
	if r.Bad || len(r.Rest) > 0 {
		c.violate(Wrong, "%s gave a malformed reply to a query", c.name(planned.Callee))
		return
	}
	if kind, text := c.ledgers[planned.Callee].answerQuery(&f.calls[0], planned.Instance, planned.Keys[0], receipt); kind != "" {
		c.violate(kind, "%s, queried at %v, %s", c.plan.Services[planned.Callee].AddressOf(planned.Instance), f.Due, text)
	}
}

func (l *ledger) answerQuery(c *call, instance int32, key uint32, r testservice.Receipt) (Kind, string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c.fate, c.callee.shown = answered, max(c.callee.shown, r.Position)
	version, told := ValuesOf(l.service, instance).Version(key, r.Stamp)
	switch {
	case r.Position < c.floor:
		return Stale, fmt.Sprintf("showed position %d, though it had answered from %d before the query was sent", r.Position, c.floor)
	case r.Position == 0 && l.service.Unfilled: // it has yet to make its value
		return "", ""
	case told && int(key) < l.service.Keys && version < c.written:
		return Stale, fmt.Sprintf("read key %d as of position %d, though its write at %d had been answered before the query was sent", key, version, c.written)
	}
	r.Position++ // it reads what the next call would
	return l.checkRead(c.callee, instance, key, r)
}
