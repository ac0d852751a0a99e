package transfer

import (
	"sync"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
)

// An inbox holds the fetches that wait for a server's lane. Each says all that its reader needs, so only a reader's newest is kept.
// Otherwise a sender that is slower than its readers' timeouts would answer ever older fetches, all of them given up.
type inbox struct {
	mu      sync.Mutex
	waiting map[inboxKey]fetch
}

type inboxKey struct {
	reader
	renewal bool // of a lease, or a probe: it asks for no page
}

// Receive takes a grid.FrameFetch without its first byte, from any goroutine.
func (s *Server) Receive(from grid.NodeID, content []byte) {
	f, err := decodeFetch(content)
	if err != nil {
		return
	}
	if f.class == budget.Relief || f.move == 0 { // here, since the lane may be waiting for its turn
		world.Hurry(s.World)
	}
	b, key := &s.inbox, inboxKey{reader{from, f.move, f.slot}, f.pages == 0}
	b.mu.Lock()
	if b.waiting == nil {
		b.waiting = map[inboxKey]fetch{}
	}
	older, queued := b.waiting[key]
	if !queued || f.askedAt >= older.askedAt {
		b.waiting[key] = f
	}
	b.mu.Unlock()
	if queued {
		return
	}
	s.Lane.Do(func() {
		b.mu.Lock()
		newest := b.waiting[key]
		delete(b.waiting, key)
		b.mu.Unlock()
		s.answer(from, newest)
	})
}
