// Package limits holds every bound, window and timeout of the code that runs in the simulation.
//
// Code that runs when a bound is reached is rarely run, so the simulation draws other values for each seed,
// down to absurdly small ones, and reports the limits that no seed reached. To add a limit, add one field to
// a section:
//
//	// FlightBytes is how much may be sent to one group and not acknowledged.
//	FlightBytes Bytes `default:"4MiB" draw:"1B.."`
//
// and compare with it through Reached, Exceeded or Clamp, which also record that it took effect. The draw
// tag is the range in which the system must keep all its promises, whatever the other limits are. A missing
// upper end is the default. If the lower end is not absurdly small, the field's comment says why.
package limits

import (
	"sync/atomic"
	"time"
)

// A Set is all the limits of one node. It doesn't change once the node has started.
type Set struct {
	Shared
	Local
}

// Shared limits must be the same on all nodes of a grid, because they decide what an entry does.
type Shared struct {
	Machine  Machine
	Host     Host
	Move     Move
	Registry Registry
	Client   Client
	Egress   Egress
	Topics   Topics
}

// Local limits change a node's speed and footprint, and never an outcome. They may differ between nodes.
type Local struct {
	Clock     Clock
	Consensus Consensus
	Replica   Replica
	Transfer  Transfer
	CatchUp   CatchUp
	Budget    Budget
	Router    Router
	Sender    Sender
	Queries   Queries
	Fanout    Fanout
}

// Default returns the limits that a real grid runs with.
func Default() *Set {
	s := new(Set)
	for f := range fields(s) {
		f.limit.init(f.Default, nil)
	}
	return s
}

// OrDefault returns s, or the default limits if s is nil.
func (s *Set) OrDefault() *Set {
	if s == nil {
		return Default()
	}
	return s
}

// The kinds of limit, by unit.
type (
	Count     = Limit[int]
	Entries   = Limit[uint64] // of a log
	Bytes     = Limit[int]
	DiskBytes = Limit[int64]
	Duration  = Limit[time.Duration]
)

// A Limit is one bound, window or timeout. Its methods may be called from any goroutine, except Set.
type Limit[T ~int | ~int64 | ~uint64] struct {
	value   T
	reached *atomic.Bool // nil outside the simulation
}

// Reached reports whether v is at the limit or above it.
func (l *Limit[T]) Reached(v T) bool { return v >= l.value && l.record() }

// Exceeded reports whether v is above the limit.
func (l *Limit[T]) Exceeded(v T) bool { return v > l.value && l.record() }

// Undercut reports whether v is below the limit, for one that is a lower bound.
func (l *Limit[T]) Undercut(v T) bool { return v < l.value && l.record() }

// Clamp returns v, or the limit if v is above it.
func (l *Limit[T]) Clamp(v T) T {
	if l.Exceeded(v) {
		return l.value
	}
	return v
}

// Use returns the limit and records it as reached. It is for a period or a size that takes effect whenever
// it is used, and for code that has found out by other means that the limit was reached.
func (l *Limit[T]) Use() T {
	l.record()
	return l.value
}

// Get returns the limit and records nothing.
func (l *Limit[T]) Get() T { return l.value }

// Set changes the limit, before the node starts.
func (l *Limit[T]) Set(v T) { l.value = v }

func (l *Limit[T]) record() bool {
	if l.reached != nil {
		l.reached.Store(true)
	}
	return true
}

func (l *Limit[T]) init(value int64, reached *atomic.Bool) { l.value, l.reached = T(value), reached }
