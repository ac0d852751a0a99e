package fanout

import (
	"sync"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/world"
)

// results has the reads that have ended, until the lane takes them. Encoding a page is most of its work, so tenants take turns at
// that, and the lane's own queue has only one at a time.
type results struct {
	lane    world.Lane
	mu      sync.Mutex
	waiting admission.Turns[string, func()]
}

// add may be called from any goroutine.
func (rs *results) add(tenant string, take func()) {
	rs.mu.Lock()
	rs.waiting.Push(tenant, take)
	first := rs.waiting.Len() == 1
	if rs.mu.Unlock(); first {
		rs.lane.Do(rs.takeNext)
	}
}

func (rs *results) takeNext() {
	rs.mu.Lock()
	take, more := rs.waiting.Pop(), rs.waiting.Len() > 0
	rs.mu.Unlock()
	if take(); more {
		rs.lane.Do(rs.takeNext)
	}
}
