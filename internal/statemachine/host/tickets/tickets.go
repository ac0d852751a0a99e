// Package tickets keeps the replies that a service has put off.
package tickets

import (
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
	Deadline grid.Time // by the service's reply clock
}

// AppendKey implements record.Key.
func (id ID) AppendKey(b []byte) []byte { return wire.Uint(append(b, record.TagTicket), id) }

// AppendValue implements record.Value.
func (t Ticket) AppendValue(b []byte) []byte {
	b = t.Session.Append(wire.Uint(wire.Uint(b, t.Service), t.Gateway))
	return wire.Uint(wire.Uint(wire.Uint(b, t.Number), t.Stamp), t.Deadline)
}

// A Table is one service's tickets.
type Table struct {
	tickets    record.Table[ID, Ticket]
	account    *budgets.Account
	forClients int

	// A client's call whose ticket has a timeout is long. It can outlast its outcome's record: a session's outcomes go in order,
	// so a full service drops that record to reach those behind it. The ticket then stands for the call. Its session is kept
	// meanwhile, so that the name can't come to mean another call.
	long          map[sessions.CallID]ID
	longBySession map[sessions.ID]int
}

// Init prepares an empty table.
func (t *Table) Init(space *record.Space, account *budgets.Account) {
	t.tickets.Init(space)
	t.account = account
}

// Len counts the tickets.
func (t *Table) Len() int { return t.tickets.Len() }

// ForClients counts those that clients wait for.
func (t *Table) ForClients() int { return t.forClients }

// Find returns a ticket for reading, or nil. It is valid until one is added or taken.
func (t *Table) Find(id ID) *Ticket { return t.tickets.Find(id) }

// Edit returns a ticket, which must be there, for changing its deadline or its gateway.
func (t *Table) Edit(id ID) *Ticket { return t.tickets.Edit(id) }

// All yields the tickets for reading, in no order.
func (t *Table) All(yield func(ID, *Ticket) bool) { t.tickets.All(yield) }

// Add takes a new ticket.
func (t *Table) Add(id ID, ticket Ticket, hasTimeout bool) {
	*t.tickets.Edit(id) = ticket
	t.count(id, &ticket.Asker, hasTimeout)
}

func (t *Table) count(id ID, to *Asker, hasTimeout bool) {
	if t.account.Reserve(budgets.Tickets, budgets.TicketBytes); !to.IsClient() {
		return
	}
	if t.forClients++; hasTimeout {
		if t.long == nil {
			t.long, t.longBySession = map[sessions.CallID]ID{}, map[sessions.ID]int{}
		}
		t.long[to.Call()] = id
		t.longBySession[to.Session]++
	}
}

// Take removes a ticket, which must be there. It returns who waits for it, and whether that is a long call.
func (t *Table) Take(id ID) (to Asker, long bool) {
	to = t.Find(id).Asker
	t.tickets.Remove(id)
	if t.account.Release(budgets.Tickets, budgets.TicketBytes); !to.IsClient() {
		return to, false
	}
	if t.forClients--; t.long[to.Call()] != id {
		return to, false
	}
	if delete(t.long, to.Call()); len(t.long) == 0 {
		t.ForgetTimeouts() // maps don't shrink
	} else if t.longBySession[to.Session]--; t.longBySession[to.Session] == 0 {
		delete(t.longBySession, to.Session)
	}
	return to, true
}

// OfLongCall returns the ticket of a long call, or 0.
func (t *Table) OfLongCall(call sessions.CallID) ID { return t.long[call] }

// HasLongCall reports whether a session must be kept for one.
func (t *Table) HasLongCall(session sessions.ID) bool { return t.longBySession[session] > 0 }

// ForgetTimeouts is for a service that has no timers left.
func (t *Table) ForgetTimeouts() { t.long, t.longBySession = nil, nil }

// Save writes the tickets that have changed.
func (t *Table) Save() { t.tickets.Save() }

// Restore takes a pair with record.TagTicket. An empty sum means that the key is gone.
func (t *Table) Restore(key, value []byte, sum store.Sum) {
	k, v := wire.Read(key[1:]), wire.Read(value)
	to := Asker{grid.ServiceID(v.Uint()), uint16(v.Uint()), sessions.ReadID(&v), v.Uint(), grid.Time(v.Uint())}
	t.tickets.Restore(ID(k.Uint()), Ticket{to, grid.Time(v.Uint())}, sum)
}

// Adopt charges the tickets that were restored, once their service is to run here.
func (t *Table) Adopt(hasTimeout func(ID) bool) {
	for id, ticket := range t.All {
		t.count(id, &ticket.Asker, hasTimeout(id))
	}
}
