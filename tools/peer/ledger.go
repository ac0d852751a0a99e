//go:build linux

package main

import (
	"context"
	"fmt"
	"strconv"
	"sync"
)

// A ledger checks every answer from a system's counters. Each call adds 1, so the answers from one
// counter must be 1, 2, 3 and so on, each once, and each above all that came back before it was sent.
type ledger [keys]account

type account struct {
	mu      sync.Mutex
	sent    int
	settled int          // all totals up to this have been answered
	ahead   map[int]bool // and these, while an earlier answer is on its way
	highest int
}

// add makes a call that adds 1 to a counter, and checks its answer.
func (l *ledger) add(ctx context.Context, to line, c call) error {
	a := &l[c.key]
	floor := a.send()
	reply, err := to.call(ctx, c)
	if err != nil {
		return err
	}
	if err := a.answer(floor, string(reply)); err != nil {
		return fmt.Errorf("wrong answer from counter %d: %w", c.key, err)
	}
	return nil
}

// audit reads a counter to which no call is in flight.
func (l *ledger) audit(ctx context.Context, to line, key int) error {
	reply, err := to.call(ctx, call{do: get, key: key})
	if a := &l[key]; err == nil && (string(reply) != strconv.Itoa(a.sent) || a.settled != a.sent) {
		return fmt.Errorf("counter %d stands at %q after %d calls", key, reply, a.sent)
	}
	return err
}

func (a *account) send() (floor int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sent++
	return a.highest
}

func (a *account) answer(floor int, reply string) error {
	total, err := strconv.Atoi(reply)
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case err != nil:
		return fmt.Errorf("%q is no number", reply)
	case total > a.sent:
		return fmt.Errorf("%d after only %d calls", total, a.sent)
	case total <= a.settled || a.ahead[total]:
		return fmt.Errorf("%d for the second time", total)
	case total <= floor:
		return fmt.Errorf("%d for a call that was sent after %d had been answered", total, floor)
	}
	if a.ahead == nil {
		a.ahead = map[int]bool{}
	}
	a.ahead[total], a.highest = true, max(a.highest, total)
	for a.ahead[a.settled+1] {
		a.settled++
		delete(a.ahead, a.settled)
	}
	return nil
}
