// Package world is all that a replica or a router knows of the outside, apart from its files: clocks,
// chance, the network, and somewhere to run. A process provides it with goroutines and sockets, and the
// simulation with one seeded queue of events. Code written against it has no goroutine, lock-step wait or
// clock of its own, so the same code runs in both.
package world

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// A Lane runs functions one at a time, in the order given. Different lanes run side by side. Its methods
// may be called from anywhere, and never wait for f.
type Lane interface {
	Do(f func())
	After(d time.Duration, f func())
}

// Work says what a lane's functions do, so that a world can run them, or time them, to suit.
type Work uint8

const (
	// Brief functions never block. If their lane is idle, they may run at once on the caller's goroutine.
	Brief Work = iota
	// Compute functions keep a core busy for milliseconds.
	Compute
	// Sync functions wait for a small write to reach the disk, and others wait for them.
	Sync
	// Probe functions wait for a small write to reach the disk, only to see that it does.
	Probe
	// Query functions keep a core busy too, but nothing gives way to them.
	Query
	// Background functions take long, and nothing urgent waits for them.
	Background
)

// A World serves one life of one node. When that ends, its lanes run nothing more.
type World interface {
	// Now is the wall clock, which may jump.
	Now() grid.Time
	// Elapsed is the time since some fixed moment. It never goes back, and it counts pauses and suspensions.
	Elapsed() time.Duration
	// Random returns bits that no other life of any node will draw.
	Random() uint64
	// NewLane adds a lane.
	NewLane(name string, work Work) Lane
	// Spread calls job with each number below n, side by side if there are cores for that, and returns when
	// all have returned. It begins with the lowest. Only one lane may use it.
	Spread(n int, job func(i int))
	Sender
	// RoundTrip is the least time that a small frame to a peer and its answer have lately taken, or 0 if none has been measured.
	// So it tells distance, and not load or whether the peer is up. It follows a shorter path within a second of traffic, and a
	// longer one within ten. The first figure may include a pause, so bound what is derived from it. Any lane may ask, and often.
	RoundTrip(peer grid.NodeID) time.Duration
}

// A Sender sends frames.
type Sender interface {
	// Send never blocks. The frame may be lost, delayed or repeated, but not changed, so neither end may
	// write to it afterwards. On the channel grid.Bulk, a frame from bulk.Take then belongs to the world.
	Send(to grid.NodeID, channel grid.Channel, frame []byte)
}

// A Node is what a world delivers to. Its methods may be called from any goroutine.
type Node interface {
	// Receive takes a frame from an authenticated peer, and may keep it.
	Receive(from grid.NodeID, frame []byte)
	// Lost says that a connection to the peer has broken. It is a hint, and may never come.
	Lost(peer grid.NodeID)
}

// SendJoined is w.Send for a frame in two parts, of which the first is not empty. Frames to many peers can share the second, uncopied.
func SendJoined(w Sender, to grid.NodeID, channel grid.Channel, head, rest []byte) {
	if j, ok := w.(interface {
		SendJoined(grid.NodeID, grid.Channel, []byte, []byte)
	}); ok {
		j.SendJoined(to, channel, head, rest)
	} else {
		w.Send(to, channel, append(slices.Clip(head), rest...))
	}
}

// SharesMachine reports whether a peer is known to run on this node's machine.
func SharesMachine(w Sender, peer grid.NodeID) bool {
	m, ok := w.(interface{ SharesMachine(grid.NodeID) bool })
	return ok && m.SharesMachine(peer)
}

// HandOff is lane.Do for a caller that has more to do: f doesn't run on its goroutine.
func HandOff(lane Lane, f func()) {
	if l, ok := lane.(interface{ HandOff(func()) }); ok {
		l.HandOff(f)
	} else {
		lane.Do(f)
	}
}

// Hurry says that for the next moment callers are waiting for background work. Where cores are few, it no longer gives way to their calls.
func Hurry(w World) {
	if w, ok := w.(interface{ Hurry() }); ok {
		w.Hurry()
	}
}

// Touch has the system find and clear the pages of some fresh memory, mostly in time that nobody else wants. It returns when that is done.
func Touch(w World, memory []byte) {
	if w, ok := w.(interface{ Touch([]byte) }); ok {
		w.Touch(memory)
	}
}

// SpareClock times a piece of background work. Where that waits while entries are applied, this clock stands still meanwhile.
func SpareClock(w World) time.Duration {
	if w, ok := w.(interface{ SpareClock() time.Duration }); ok {
		return w.SpareClock()
	}
	return w.Elapsed()
}

// BetweenEntries is a clock that stands still while entries are applied, in a world with so few cores that this matters.
func BetweenEntries(w World) time.Duration {
	if w, ok := w.(interface{ BetweenEntries() time.Duration }); ok {
		return w.BetweenEntries()
	}
	return w.Elapsed()
}

// IdleCores returns how many were idle on average since the last call, or 0 if background work can't run beside an entry. Only one lane may ask.
func IdleCores(w World) float64 {
	if w, ok := w.(interface{ IdleCores() float64 }); ok {
		return w.IdleCores()
	}
	return 0
}

// Release says that nothing refers to a frame any more which has come on the channel grid.Bulk. Calling it is optional.
func Release(w World, frame []byte) {
	if w, ok := w.(interface{ Release([]byte) }); ok {
		w.Release(frame)
	}
}

// Yielder returns what a Compute lane calls a few times a millisecond if the world has only one core, and otherwise nil.
func Yielder(w World) func() {
	if w, ok := w.(interface{ Yielder() func() }); ok {
		return w.Yielder()
	}
	return nil
}

// Beside calls two functions of a Background lane, side by side if the world has cores to spare, and returns when both have.
func Beside(w World, a, b func()) {
	if w, ok := w.(interface{ Beside(a, b func()) }); ok {
		w.Beside(a, b)
		return
	}
	a()
	b()
}

// GiveTurn lets calls go first, in the middle of a function of a Background lane. That must hold no lock which they need.
func GiveTurn(w World) {
	if w, ok := w.(interface{ GiveTurn() }); ok {
		w.GiveTurn()
	}
}

// Overlap calls wait with each number below n, and returns when all have returned. It is for functions of a Background lane
// that only wait for a disk, so many may run at once, however few the cores.
func Overlap(w World, n int, wait func(i int)) {
	if w, ok := w.(interface{ Overlap(int, func(int)) }); ok && n > 1 {
		w.Overlap(n, wait)
		return
	}
	for i := range n {
		wait(i)
	}
}

// InSpareTime calls f, and returns when that has. On a machine that is shared, f and whatever it spreads leave the CPUs to other
// processes, but for a tenth of a share. Only the lane that uses Spread may use it.
func InSpareTime(w World, f func()) {
	if w, ok := w.(interface{ InSpareTime(func()) }); ok {
		w.InSpareTime(f)
		return
	}
	f()
}

// CPUTime returns how much the node has used so far, on all cores. A world that can't tell seems to use all of one.
func CPUTime(w World) time.Duration {
	if w, ok := w.(interface{ CPUTime() time.Duration }); ok {
		return w.CPUTime()
	}
	return w.Elapsed()
}

// Cores returns the most jobs that a world's Spread runs side by side.
func Cores(w World) int {
	if c, ok := w.(interface{ Cores() int }); ok {
		return c.Cores()
	}
	return 1
}
