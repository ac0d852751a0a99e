package timers

import (
	"cmp"
	"slices"
	"strings"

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

// Instance splits the name of a partition's timer: an instance's key, a zero byte, and the name that it has given.
// The timer that has only the key is the platform's, and erases what the instance has destroyed.
func (n Name) Instance() (key, name string, erases bool) {
	key, name, named := strings.Cut(n.Text, "\x00")
	return key, name, !named && n.Ticket == 0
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
	At           grid.Time // which gives it its place in the order
	NotBefore    grid.Time // just after it was set, if At had come by then, or else 0. But see Queue
	Method, Body []byte
	Failure      *Failure   // or nil
	Serves       tickets.ID // the deferred reply that waits for it, or 0
}

func (t Timer) due() (at, askedFor grid.Time, _ *Failure) {
	return t.At, t.AskedFor(), t.Failure
}

// AskedFor returns the time that the service gave it.
func (t Timer) AskedFor() grid.Time { return min(t.At, cmp.Or(t.NotBefore, t.At)) }

// Queue gives a past timer the place of its earliest start. The two times change places, so that its own orders it among others there.
func (t *Timer) Queue() { t.At, t.NotBefore = t.NotBefore, cmp.Or(t.At, 1) }

// DueAt returns the earliest time at which it can run.
func (t Timer) DueAt() grid.Time { return max(t.At, t.NotBefore) }

// Charge returns the memory that the timer is charged.
func (t Timer) Charge(name Name) int {
	return budgets.TimerBytes + len(name.Text) + len(t.Method) + len(t.Body) + t.Failure.charge()
}

// AppendValue implements record.Value. A time of 0 can only have been past, so it marks the form that has both times.
func (t Timer) AppendValue(b []byte) []byte {
	if b = wire.Uint(t.Failure.append(b), t.Serves); t.NotBefore != 0 {
		b = wire.Uint(wire.Uint(b, 0), t.NotBefore)
	}
	return append(wire.Bytes(wire.Uint(b, t.At), t.Method), t.Body...)
}

// A Table is one service's timers.
type Table struct {
	schedule[Name, Timer]
	timeouts  int
	tickets   *tickets.Table
	instances *instanceOrder // of a partition, once it is needed
}

// Init prepares an empty table. The service counts its chances: see Failure.
func (t *Table) Init(space *record.Space, account *budgets.Account, chances *uint64, tickets *tickets.Table) {
	t.tickets = tickets
	t.init(space, account, budgets.Timers, chances)
	t.counted = func(name Name, timer Timer, sign int) {
		if name.Ticket != 0 {
			t.timeouts += sign
		} else if account.Divided() {
			if key, _, erases := name.Instance(); !erases {
				account.CountFor(key, sign, sign*timer.Charge(name))
			}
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
	t.instances = nil
}

// ReadTimer decodes such a pair.
func ReadTimer(key, value []byte) (Name, Timer) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	name := Name{Text: string(key[1:])}
	if key[0] == record.TagTimeout {
		name = Name{Ticket: tickets.ID(k.Uint())}
	}
	t := Timer{Failure: readFailure(&v), Serves: tickets.ID(v.Uint()), At: grid.Time(v.Uint())}
	if t.At == 0 {
		t.NotBefore, t.At = grid.Time(v.Uint()), grid.Time(v.Uint())
	}
	t.Method, t.Body = slices.Clone(v.Bytes()), slices.Clone(v.Rest())
	return name, t
}
