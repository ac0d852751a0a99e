// Package tickets keeps the replies that a service has put off.
package tickets

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/sessions"
	"meridian/internal/storage/store"
)

// An Asker is whoever waits for the outcome of a call: a service, or if that is 0 a client.
type Asker struct {
	Service grid.ServiceID
	Gateway uint16
	Session sessions.ID
	Number  uint64
	Stamp   grid.Time // of a client's call
}

// IsClient reports whether the call came through a gateway.
func (a *Asker) IsClient() bool { return a.Service == 0 }

// Call names a client's call.
func (a *Asker) Call() sessions.CallID { return sessions.CallID{Session: a.Session, Number: a.Number} }

// An ID is the number of a ticket within its service, from 1.
type ID uint64

// A Ticket is a reply that has been put off.
type Ticket struct {
	Asker
	Opened     grid.Time // by the service's ticket clock
	HasTimeout bool      // it is not stored: the service's timers say so
}

// EndsWithClient reports whether the ticket ends once its client has left.
func (t *Ticket) EndsWithClient() bool { return t.IsClient() && !t.HasTimeout }

// storedAhead is added to Opened in a record. Up to format 26 that number was a deadline this far ahead, and those records are read as they are.
const storedAhead = 2 * time.Minute

// AppendKey implements record.Key.
func (id ID) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagTicket), id) }

// AppendValue implements record.Value.
func (t Ticket) AppendValue(b []byte) []byte {
	b = t.Session.Append(wire.Uint(wire.Uint(b, t.Service), t.Gateway))
	return wire.Uint(wire.Uint(wire.Uint(b, t.Number), t.Stamp), t.Opened.Add(storedAhead))
}

// A Check says when a service next looks whether a ticket's client has left. A ticket has none until its client has asked again, or
// the first look has been taken.
type Check struct {
	At       grid.Time // by the service's clock
	Absences uint8     // the looks since the client last asked
}

type checkKey ID

func (id checkKey) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagCheck), id) }

// AppendValue implements record.Value.
func (c Check) AppendValue(b []byte) []byte { return wire.Uint(wire.Uint(b, c.At), c.Absences) }

// A Table is one service's tickets.
//
// A client's ticket can outlast its call's record: a session's outcomes go in order, so a full service drops that record to reach
// those behind it. The ticket then stands for the call. Its session is kept meanwhile, so that the name can't come to mean another call.
type Table struct {
	tickets           record.Table[ID, Ticket]
	checks            record.Table[checkKey, Check]
	owners            record.Table[ownerKey, owner]
	account           *budgets.Account
	forClients, plain int

	// Most tickets end within milliseconds, so these indexes of the clients' tickets are only made when they are needed.
	byCall    map[stampedCall]ID
	bySession map[sessions.ID]int
}

type stampedCall struct {
	sessions.CallID
	stamp grid.Time
}

// Init prepares an empty table.
func (t *Table) Init(space *record.Space, account *budgets.Account) {
	t.tickets.Init(space)
	t.checks.Init(space)
	t.owners.Init(space)
	t.account = account
}

// Len counts the tickets.
func (t *Table) Len() int { return t.tickets.Len() }

// ForClients counts those that clients wait for.
func (t *Table) ForClients() int { return t.forClients }

// Plain counts those that have no timeout.
func (t *Table) Plain() int { return t.plain }

// Find returns a ticket for reading, or nil. It is valid until one is added or taken.
func (t *Table) Find(id ID) *Ticket { return t.tickets.Find(id) }

// Edit returns a ticket, which must be there, for changing its gateway.
func (t *Table) Edit(id ID) *Ticket { return t.tickets.Edit(id) }

// Check returns a ticket's check, if it has one.
func (t *Table) Check(id ID) (Check, bool) { return t.checks.Get(checkKey(id)) }

// SetCheck is for a ticket that is there.
func (t *Table) SetCheck(id ID, c Check) { *t.checks.Edit(checkKey(id)) = c }

// All yields the tickets for reading, in no order.
func (t *Table) All(yield func(ID, *Ticket) bool) { t.tickets.All(yield) }

// Add takes a new ticket.
func (t *Table) Add(id ID, ticket Ticket) {
	*t.tickets.Edit(id) = ticket
	t.count(id, &ticket, +1)
}

// Take removes a ticket, which must be there.
func (t *Table) Take(id ID) Ticket {
	ticket := *t.Find(id)
	t.tickets.Remove(id)
	t.checks.Remove(checkKey(id))
	if t.account.Divided() {
		t.dropOwner(id)
	}
	t.count(id, &ticket, -1)
	return ticket
}

func (t *Table) count(id ID, ticket *Ticket, sign int) {
	t.account.Reserve(budgets.Tickets, sign*budgets.TicketBytes)
	if !ticket.HasTimeout {
		t.plain += sign
	}
	if !ticket.IsClient() {
		return
	}
	t.forClients += sign
	if t.forClients == 0 {
		t.byCall, t.bySession = nil, nil // maps don't shrink
	} else if t.byCall != nil {
		t.index(id, ticket, sign)
	}
}

func (t *Table) index(id ID, ticket *Ticket, sign int) {
	if call := (stampedCall{ticket.Call(), ticket.Stamp}); sign > 0 {
		t.byCall[call] = id
	} else {
		delete(t.byCall, call)
	}
	if t.bySession[ticket.Session] += sign; t.bySession[ticket.Session] == 0 {
		delete(t.bySession, ticket.Session)
	}
}

func (t *Table) makeIndexes() {
	if t.byCall != nil || t.forClients == 0 {
		return
	}
	t.byCall, t.bySession = map[stampedCall]ID{}, map[sessions.ID]int{}
	for id, ticket := range t.All {
		if ticket.IsClient() {
			t.index(id, ticket, +1)
		}
	}
}

// OfCall returns the ticket of a client's call, or 0.
func (t *Table) OfCall(call sessions.CallID, stamp grid.Time) ID {
	if stamp == 0 { // an acknowledgement
		return 0
	}
	t.makeIndexes()
	return t.byCall[stampedCall{call, stamp}]
}

// HasSession reports whether a session must be kept for a ticket.
func (t *Table) HasSession(session sessions.ID) bool {
	t.makeIndexes()
	return t.bySession[session] > 0
}

// ForgetTimeouts is for a service that has no timers left.
func (t *Table) ForgetTimeouts() {
	for _, ticket := range t.All {
		ticket.HasTimeout = false
	}
	t.plain = t.Len()
}

// Save writes the tickets that have changed.
func (t *Table) Save() {
	t.tickets.Save()
	t.checks.Save()
	t.owners.Save()
}

// Restore takes a pair with record.TagTicket, record.TagCheck or record.TagOwner. An empty sum means that the key is gone.
func (t *Table) Restore(key, value []byte, sum store.Sum) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	if key[0] == record.TagOwner {
		t.owners.Restore(ownerKey(k.Uint()), owner(value), sum)
		return
	} else if key[0] == record.TagCheck {
		t.checks.Restore(checkKey(k.Uint()), Check{grid.Time(v.Uint()), uint8(v.Uint())}, sum)
		return
	}
	to := Asker{grid.ServiceID(v.Uint()), uint16(v.Uint()), sessions.ReadID(&v), v.Uint(), grid.Time(v.Uint())}
	t.tickets.Restore(ID(k.Uint()), Ticket{Asker: to, Opened: grid.Time(v.Uint()).Add(-storedAhead)}, sum)
}

// Adopt charges the tickets that were restored, once their service is to run here.
func (t *Table) Adopt(hasTimeout func(ID) bool) {
	for id, ticket := range t.All {
		ticket.HasTimeout = hasTimeout(id)
		t.count(id, ticket, +1)
	}
	for _, key := range t.owners.All {
		t.account.CountFor(string(*key), 0, ownedBytes)
	}
}
