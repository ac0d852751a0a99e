package timers

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/storage/store"
)

// A Name is that of a timer.
type Name struct {
	Text   string     // that the service has given it
	Ticket tickets.ID // or, for a timeout, the reply that it is for
}

func (n Name) before(o Name) bool {
	return n.Ticket < o.Ticket || n.Ticket == o.Ticket && n.Text < o.Text
}

// AppendKey implements record.Key.
func (n Name) AppendKey(b []byte) []byte {
	if n.Ticket != 0 {
		return wire.Uint(append(b, record.TagTimeout), n.Ticket)
	}
	return append(append(b, record.TagTimer), n.Text...)
}

// A Timer is a message that a service has left for itself.
type Timer struct {
	At           grid.Time
	Method, Body []byte
	Failure      *Failure   // or nil
	Serves       tickets.ID // the deferred reply that waits for it, or 0
}

func (t Timer) due() (grid.Time, *Failure) { return t.At, t.Failure }

// Charge returns the memory that the timer is charged.
func (t Timer) Charge(name Name) int {
	return budgets.TimerBytes + len(name.Text) + len(t.Method) + len(t.Body) + t.Failure.charge()
}

// AppendValue implements record.Value.
func (t Timer) AppendValue(b []byte) []byte {
	return append(wire.Bytes(wire.Uint(wire.Uint(t.Failure.append(b), t.Serves), t.At), t.Method), t.Body...)
}

// A Table is one service's timers.
type Table struct {
	schedule[Name, Timer]
	timeouts int
}

// Init prepares an empty table. The service counts its chances: see Failure.
func (t *Table) Init(space *record.Space, account *budgets.Account, chances *uint64) {
	t.init(space, account, budgets.Timers, chances)
	t.counted = func(name Name, _ Timer, sign int) {
		if name.Ticket != 0 {
			t.timeouts += sign
		}
	}
}

// Named counts the timers that are not timeouts.
func (t *Table) Named() int { return t.Len() - t.timeouts }

// HasTimeout reports whether a ticket has a timer.
func (t *Table) HasTimeout(id tickets.ID) bool { return t.Find(Name{Ticket: id}) != nil }

// Restore takes a pair with record.TagTimer or record.TagTimeout. An empty sum means that the key is gone.
func (t *Table) Restore(key, value []byte, sum store.Sum) {
	name, timer := ReadTimer(key, value)
	t.restore(name, timer, sum)
}

// ReadTimer decodes such a pair.
func ReadTimer(key, value []byte) (Name, Timer) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	name := Name{Text: string(key[1:])}
	if key[0] == record.TagTimeout {
		name = Name{Ticket: tickets.ID(k.Uint())}
	}
	return name, Timer{Failure: readFailure(&v), Serves: tickets.ID(v.Uint()), At: grid.Time(v.Uint()), Method: slices.Clone(v.Bytes()), Body: slices.Clone(v.Rest())}
}
