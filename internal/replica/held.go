package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/platform/world"
)

// A heldLane is a lane that runs nothing until it is released. The control lane is one, because other lanes begin
// their work, and report to it, before the log is open. The pull lane is another: no frame is delivered until then,
// so the puller would take its sources to be silent, and give up a good copy.
type heldLane struct {
	lane     world.Lane
	released atomic.Bool

	mu      sync.Mutex
	waiting []func()
}

// Do implements world.Lane.
func (h *heldLane) Do(f func()) {
	if !h.hold(f) {
		h.lane.Do(f)
	}
}

// HandOff serves world.HandOff.
func (h *heldLane) HandOff(f func()) {
	if !h.hold(f) {
		world.HandOff(h.lane, f)
	}
}

// After implements world.Lane.
func (h *heldLane) After(d time.Duration, f func()) {
	if h.released.Load() {
		h.lane.After(d, f)
	} else {
		h.Do(func() { h.lane.After(d, f) })
	}
}

// hold keeps f for later and reports true, unless the lane has been released.
func (h *heldLane) hold(f func()) bool {
	if h.released.Load() {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.released.Load() {
		return false
	}
	h.waiting = append(h.waiting, f)
	return true
}

// release has the lane run the functions that have waited, before any that are given to it later.
func (h *heldLane) release() {
	world.HandOff(h.lane, func() {
		h.mu.Lock()
		waiting := h.waiting
		h.waiting = nil
		h.released.Store(true)
		h.mu.Unlock()
		for _, f := range waiting {
			f()
		}
	})
}
