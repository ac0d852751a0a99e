package gateway

import (
	"crypto/rand"
	"sync"
	"time"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
)

const (
	pooledTTL = grid.SessionTTL / 4 // well inside the time that a service remembers a session
	poolSweep = 30 * time.Second
)

// A sessionPool lends identities to calls that come without one. A session carries one call at a time, and
// comes back only if that call has had its turn or was refused as overloaded, so one call's failure never
// leaves a gap before another's. A session for each call would do as much, but its record would stay in the
// service for SessionTTL; here each call's acknowledgement frees the outcome of the one before.
type sessionPool struct {
	mu    sync.Mutex
	idle  tenantPool[borrower, pooledSession]
	swept time.Time
}

// A borrower is one identity that calls one service or partition. A session counts against its subject there, so it is lent to no other.
type borrower struct {
	token.Identity
	address string
}

type pooledSession struct {
	id     grid.SessionID
	number uint64 // the last one used
	used   time.Time
	name   []byte // with which another gateway makes the same id
}

// take returns an idle session, or a new one.
func (p *sessionPool) take(to borrower, claims *token.Claims, now time.Time) pooledSession {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle := p.idle.stack(to.Tenant, to); len(idle) > 0 {
		if s := idle[len(idle)-1]; now.Sub(s.used) < pooledTTL {
			p.idle.pop(to.Tenant, to)
			return s
		}
	}
	return newSession(claims, now)
}

func newSession(claims *token.Claims, now time.Time) pooledSession {
	name := []byte(rand.Text())
	return pooledSession{claims.Session(name), 0, now, name}
}

// nextLease readies a session for a call to an instance, which may be another than its last call's: see grid.LeaseBits.
func (s pooledSession) nextLease(claims *token.Claims) pooledSession {
	start, left := grid.NextLease(s.number)
	if !left {
		s = newSession(claims, s.used)
	}
	s.number = start
	return s
}

func (p *sessionPool) put(to borrower, s pooledSession) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle.push(to.Tenant, to, s)
}

func (p *sessionPool) forget(to borrower) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle.drop(to.Tenant, to)
}

func (p *sessionPool) sweep(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.swept) < poolSweep {
		return
	}
	p.swept = now
	p.idle.sweep(func(_ borrower, s pooledSession) bool { return now.Sub(s.used) >= pooledTTL })
}
