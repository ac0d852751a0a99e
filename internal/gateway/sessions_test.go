package gateway

import (
	"strconv"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// H4208.
func TestOneTenantsUsersLeaveAnotherItsLentSessions(t *testing.T) {
	var pool sessionPool
	now := time.Now()
	flood := func(first int) {
		for user := range maxPooled {
			pool.put(borrower{token.Identity{Tenant: "a", Subject: strconv.Itoa(first + user)}, "a:s"}, pooledSession{used: now})
		}
	}
	b := borrower{token.Identity{Tenant: "b"}, "b:s"}
	flood(0)
	pool.put(b, pooledSession{number: 7, used: now})
	flood(maxPooled)
	if pool.take(b, &token.Claims{Tenant: "b"}, now).number != 7 {
		t.Error("the other tenant's session has been dropped")
	}
	if pool.idle.count > maxPooled {
		t.Errorf("the pool has %d sessions", pool.idle.count)
	}
}

func TestOneTenantsUsersLeaveAnotherItsAcknowledgements(t *testing.T) {
	var acks owedAcks
	large := &router.Outcome{Code: outcome.Replied, Body: make([]byte, owedBytes)}
	for session := range uint64(maxPooled) {
		acks.note(grid.SessionID{session + 1}, owedAck{tenant: "a"}, large)
	}
	acks.note(grid.SessionID{}, owedAck{tenant: "b"}, large)
	if own := acks.bySession.stack("b", grid.SessionID{}); len(own) != 1 || acks.bySession.count > maxPooled {
		t.Errorf("%d are owed, and %d of them to the other tenant", acks.bySession.count, len(own))
	}
}
