package sdktest

import (
	"maps"
	"slices"
	"strings"
	"time"

	"meridian/sdk"
)

// An OpenTicket is a reply that a service has deferred, and has yet to give.
type OpenTicket struct {
	Address    string // of the service
	Ticket     sdk.Ticket
	Caller     string // the address of the service that waits, or empty for a client
	Age        time.Duration
	HasTimeout bool // it was made by DeferUntil
}

// OpenTickets lists them for all services, by address and then by age. One from Defer never ends by itself,
// so a test should check that none is left.
func (g *Grid) OpenTickets() (open []OpenTicket) {
	for _, address := range slices.Sorted(maps.Keys(g.services)) {
		deferred := g.services[address].deferred
		for _, ticket := range slices.Sorted(maps.Keys(deferred)) {
			call := deferred[ticket]
			open = append(open, OpenTicket{address, sdk.Ticket(ticket), call.caller, time.Duration(g.now - call.opened), call.named})
		}
	}
	return open
}

// Abandon does what "meridian abandon" does. It ends a service's or a class's tickets that have no timeout and are at least so old, and
// returns their number. Their callers get NoReply, and all that follows from that is run.
func (g *Grid) Abandon(address string, olderThan time.Duration) (ended int) {
	for _, t := range g.OpenTickets() {
		if class, _, _ := strings.Cut(t.Address, "@"); (t.Address == address || class == address) && !t.HasTimeout && t.Age >= olderThan {
			deferred := g.services[t.Address].deferred
			call := deferred[uint64(t.Ticket)]
			g.queue = append(g.queue, func() { call.answer(sdk.NoReply, []byte{}) })
			delete(deferred, uint64(t.Ticket))
			ended++
		}
	}
	g.Run()
	return ended
}
