// Package model explores every state of a small model of a protocol, breadth first.
//
// The models are tests. Those of moves, of who holds a copy, of inquiries and of migrations are in this package. The one of
// elections and recovery is in package consensus, because it calls that package's own rules.
package model

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// A Model has states of type S, and steps of type A between them. Its methods are called concurrently.
type Model[S any, A fmt.Stringer] interface {
	// Next calls yield with each step that is possible in s, and the state that it leads to. That state
	// need only be valid during the call.
	Next(s *S, yield func(A, *S))
	// Key returns a hash of s. States with the same key are explored once, so a key that ignores which
	// replica is which gives symmetry reduction. Among n states, the chance of any collision is n²/2⁶⁵.
	Key(s *S) uint64
	// Finding says why the search should stop at s, such as a broken invariant, or returns "".
	Finding(s *S) string
}

// A Result is the end of a search.
type Result struct {
	States  int
	Depth   int      // in steps from the start
	Finding string   // empty if every state was explored and none had one
	Trace   []string // a shortest way to the finding
}

func (r Result) String() string {
	if r.Finding == "" {
		return fmt.Sprintf("no finding in %d states, to depth %d", r.States, r.Depth)
	}
	var b strings.Builder
	fmt.Fprintf(&b, "after %d states: %s", r.States, r.Finding)
	for i, step := range r.Trace {
		fmt.Fprintf(&b, "\n%3d. %s", i+1, step)
	}
	return b.String()
}

// batchStates is how many states a worker takes at a time.
const batchStates = 256

// recentKeys is how many keys a worker remembers. Most steps lead to a state that a neighbour has just led to, and the table is far
// larger than the processor's caches.
const recentKeys = 1 << 15

// Search explores all that can be reached from start, on every core, until a state has a finding.
func Search[S any, A fmt.Stringer](m Model[S, A], start S) Result {
	s := &search[S, A]{model: m, start: start}
	s.seen.add(s.key(&start), 0)
	var r Result
	for level := [][]S{{start}}; ; r.Depth++ {
		if level = s.expand(level); len(level) == 0 || s.found.Load() != 0 {
			break
		}
	}
	r.States = s.seen.size()
	if key := s.found.Load(); key != 0 {
		r.Trace, r.Finding = s.retrace(key)
		r.Depth = len(r.Trace)
	}
	return r
}

type search[S any, A fmt.Stringer] struct {
	model Model[S, A]
	start S
	seen  table
	found atomic.Uint64 // the key of a state with a finding
}

// key is never 0, which stands for no state.
func (s *search[S, A]) key(state *S) uint64 { return max(s.model.Key(state), 1) }

// expand returns the new states that are one step from those of level, and frees level as it goes.
func (s *search[S, A]) expand(level [][]S) [][]S {
	var taken atomic.Int64
	var workers sync.WaitGroup
	results := make([][][]S, runtime.GOMAXPROCS(0))
	for w := range results {
		workers.Go(func() {
			var parent uint64
			var batch []S
			recent := new([recentKeys]uint64)
			visit := func(_ A, next *S) {
				key := s.key(next)
				slot := &recent[key%recentKeys]
				if *slot == key {
					return
				}
				if *slot = key; !s.seen.add(key, parent) {
					return
				}
				if s.model.Finding(next) != "" {
					s.found.Store(key)
				}
				if len(batch) == batchStates {
					results[w], batch = append(results[w], batch), make([]S, 0, batchStates)
				}
				batch = append(batch, *next)
			}
			for i := taken.Add(1) - 1; i < int64(len(level)) && s.found.Load() == 0; i = taken.Add(1) - 1 {
				for j := range level[i] {
					parent = s.key(&level[i][j])
					s.model.Next(&level[i][j], visit)
				}
				level[i] = nil
			}
			if len(batch) > 0 {
				results[w] = append(results[w], batch)
			}
		})
	}
	workers.Wait()
	return slices.Concat(results...)
}

// retrace takes the steps from the start to a key again. So a replica keeps its name throughout the trace,
// though the search may have explored a symmetric state in place of each one.
func (s *search[S, A]) retrace(key uint64) (trace []string, finding string) {
	var keys []uint64
	for ; key != 0; key = s.seen.parent(key) {
		keys = append(keys, key)
	}
	state := s.start
	for _, key := range slices.Backward(keys[:len(keys)-1]) {
		from, taken := state, false
		s.model.Next(&from, func(step A, next *S) {
			if !taken && s.key(next) == key {
				state, taken, trace = *next, true, append(trace, step.String())
			}
		})
		if !taken {
			panic("model: two states have one key, but different steps")
		}
	}
	return trace, s.model.Finding(&state)
}
