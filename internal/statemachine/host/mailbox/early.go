package mailbox

import (
	"cmp"
	"maps"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/sessions"
)

// An earlyKey is the call that a service's early call waits for.
type earlyKey struct {
	from  grid.ServiceID
	after uint64
}

func (m *Mailbox) earlyInOrder() []earlyKey {
	if len(m.early) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(m.early), func(a, b earlyKey) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.after, b.after)) })
}

// KeepEarly copies a service's call that names one which has yet to run.
func (m *Mailbox) KeepEarly(from grid.ServiceID, after uint64, message []byte) {
	if m.early == nil {
		m.early = map[earlyKey][]byte{}
	}
	m.early[earlyKey{from, after}] = slices.Clone(message)
	m.Count(message, +1)
}

// ReleaseEarly puts the call that waits for this one, if any does, first in its queue, or in its caller's line.
func (m *Mailbox) ReleaseEarly(from grid.ServiceID, number uint64) {
	if len(m.early) == 0 {
		return
	}
	next, ok := m.early[earlyKey{from, number}]
	delete(m.early, earlyKey{from, number})
	if l := m.byCaller[from]; ok && l != nil {
		l.messages.PushFront(next)
		m.lineBytes += Charge(next)
	} else if ok {
		m.Return(next)
	}
}

// TakeEarly removes a caller's early calls that wait for a number below this one, and returns them in no order.
func (m *Mailbox) TakeEarly(from grid.ServiceID, below uint64) (messages [][]byte) {
	for key, message := range m.early {
		if key.from == from && key.after < below {
			m.Count(message, -1)
			delete(m.early, key)
			messages = append(messages, message)
		}
	}
	return messages
}

// EarlyCalls counts those of services.
func (m *Mailbox) EarlyCalls() int { return len(m.early) }

// EarlyCallers returns, in order, the services that have sent them.
func (m *Mailbox) EarlyCallers() (callers []grid.ServiceID) {
	for _, key := range m.earlyInOrder() {
		callers = append(callers, key.from)
	}
	return slices.Compact(callers)
}

// A hold is the attempts at one client's call that came before a lower number.
type hold struct {
	until    grid.Time
	attempts [][]byte
}

// HoldBytes is what a hold is charged beside its attempts. It is more than its memory, because each checkpoint has to sort them.
const HoldBytes = 1024

func (m *Mailbox) holdsInOrder() []sessions.CallID {
	if len(m.holds) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Keys(m.holds), sessions.CallID.Compare)
}

// Hold copies an attempt at a client's early call, unless it has the most already. It returns until when the first is held.
func (m *Mailbox) Hold(id sessions.CallID, attempt []byte, until grid.Time, most *limits.Count) (_ grid.Time, ok bool) {
	if m.holds == nil {
		m.holds = map[sessions.CallID]*hold{}
	}
	held := m.holds[id]
	if held == nil {
		held = &hold{until: until}
		m.holds[id], m.heldBytes = held, m.heldBytes+HoldBytes
		m.addBytes(HoldBytes)
	}
	if most.Reached(len(held.attempts)) {
		return held.until, false
	}
	held.attempts, m.heldBytes = append(held.attempts, slices.Clone(attempt)), m.heldBytes+Charge(attempt)
	m.Count(attempt, +1)
	return held.until, true
}

// TakeHeld removes the attempts at a call, if there are any, and returns them.
func (m *Mailbox) TakeHeld(id sessions.CallID) [][]byte {
	held := m.holds[id]
	if held == nil {
		return nil
	}
	delete(m.holds, id)
	m.heldBytes -= HoldBytes
	m.addBytes(-HoldBytes)
	for _, attempt := range held.attempts {
		m.heldBytes -= Charge(attempt)
		m.Count(attempt, -1)
	}
	return held.attempts
}

// HeldCalls counts the clients' early calls.
func (m *Mailbox) HeldCalls() int { return len(m.holds) }

// HeldBytes returns their part of Bytes.
func (m *Mailbox) HeldBytes() int { return m.heldBytes }

// Holds yields them, with the times until which they are held, in no order.
func (m *Mailbox) Holds(yield func(sessions.CallID, grid.Time) bool) {
	for id, held := range m.holds {
		if !yield(id, held.until) {
			return
		}
	}
}
