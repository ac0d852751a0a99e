package gateway

import (
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"meridian/internal/grid"
)

const (
	maxPooled  = 256 << 10
	pooledLife = grid.SessionLife / 4 // well inside the time that a service remembers a session
	poolSweep  = 30 * time.Second
)

// A sessionPool lends identities to calls that come without one. A session carries one call at a time, and
// comes back only if that call has had its turn or was refused as overloaded, so one call's failure never
// leaves a gap before another's. A session for each call would do as much, but its record would stay in the
// service for SessionLife; here each call's acknowledgement frees the outcome of the one before.
type sessionPool struct {
	mu    sync.Mutex
	idle  map[string][]pooledSession // by address, oldest first
	count int
	swept time.Time
}

type pooledSession struct {
	id     grid.SessionID
	number uint64 // the last one used
	used   time.Time
}

// take returns an idle session, or a new one.
func (p *sessionPool) take(address string, now time.Time) pooledSession {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle := p.idle[address]; len(idle) > 0 {
		if s := idle[len(idle)-1]; now.Sub(s.used) < pooledLife {
			p.idle[address] = idle[:len(idle)-1]
			p.count--
			return s
		}
	}
	var id [16]byte
	rand.Read(id[:])
	return pooledSession{grid.SessionID{binary.LittleEndian.Uint64(id[:]), binary.LittleEndian.Uint64(id[8:])}, 0, now}
}

func (p *sessionPool) put(address string, s pooledSession) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.idle == nil {
		p.idle = map[string][]pooledSession{}
	}
	if p.count < maxPooled {
		p.idle[address] = append(p.idle[address], s)
		p.count++
	}
}

func (p *sessionPool) sweep(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.swept) < poolSweep {
		return
	}
	p.swept, p.count = now, 0
	for address, idle := range p.idle {
		idle = slices.DeleteFunc(idle, func(s pooledSession) bool { return now.Sub(s.used) >= pooledLife })
		if p.idle[address] = idle; len(idle) == 0 {
			delete(p.idle, address)
		}
		p.count += len(idle)
	}
}
