package gateway

import (
	"slices"
	"sync"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

const (
	// owedBytes is the size from which a reply is worth an acknowledgement of its own.
	owedBytes = 512
	// ackDelay is how long a session's next call has to make that needless.
	ackDelay   = time.Second
	ackTimeout = 10 * time.Second
	// farewellTimeout is how long a gateway that stops waits for its last acknowledgements.
	farewellTimeout = 250 * time.Millisecond
)

// owedAcks has the lent sessions whose last outcome a service may still keep. A service that keeps too many takes no more calls from their
// subject, and only this gateway knows those sessions. Their next calls would acknowledge them, but there may be none.
type owedAcks struct {
	mu        sync.Mutex
	bySession tenantPool[grid.SessionID, *owedAck] // one for each
}

type owedAck struct {
	tenant  string
	address string
	caller  grid.Caller
	number  uint64
	since   time.Time
	open    bool // it is with the router
}

// note takes the end of a call in a lent session. One that was refused leaves what was owed before it.
func (as *owedAcks) note(session grid.SessionID, call owedAck, o *router.Outcome) {
	as.mu.Lock()
	defer as.mu.Unlock()
	abandoned := o.Code == outcome.Timeout && o.Returned == nil // nobody will ask for its outcome
	if abandoned || o.Code.Ran() {
		as.bySession.drop(call.tenant, session)
	}
	if abandoned || o.Code.Ran() && len(o.Body) >= owedBytes {
		call.since = time.Now()
		as.bySession.push(call.tenant, session, new(call))
	}
}

// send sends those that were owed by some time, and returns a channel that is closed when all have ended.
// A later round sends again what the service has not confirmed, until it would have dropped the outcome anyway.
func (as *owedAcks) send(through *router.Router, owedBy time.Time) <-chan struct{} {
	var acks []*owedAck
	var calls []router.Call
	as.mu.Lock()
	as.bySession.sweep(func(session grid.SessionID, a *owedAck) bool {
		if !a.open && !a.since.After(owedBy) {
			calls = append(calls, router.Call{
				Address: []byte(a.address), Caller: a.caller, Session: session, Number: a.number, Received: a.number, Timeout: ackTimeout, Tag: uint64(len(acks)),
			})
			acks, a.open = append(acks, a), true
		}
		return false
	})
	as.mu.Unlock()
	ended, left := make(chan struct{}), len(calls)
	if left == 0 {
		close(ended)
		return ended
	}
	through.Call(calls, func(o router.Outcome) {
		as.mu.Lock()
		defer as.mu.Unlock()
		a, session := acks[o.Tag], calls[o.Tag].Session
		again := (o.Code.Retryable() || o.Code.Ran()) && time.Since(a.since) < grid.OutcomeTTL
		if a.open = false; !again && slices.Contains(as.bySession.stack(a.tenant, session), a) {
			as.bySession.drop(a.tenant, session)
		}
		if left--; left == 0 {
			close(ended)
		}
	})
	return ended
}
