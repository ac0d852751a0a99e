package replica

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
)

// An outputGate holds what entries have produced, until they are verified.
type outputGate struct {
	held          []pending // in order of index
	questionBytes int
}

// A pending is something that waits for an entry to be verified.
type pending struct {
	index   uint64
	release func()
	// For a question:
	refuse func()
	bytes  int
	since  time.Duration
}

func (g *outputGate) empty() bool { return len(g.held) == 0 }

func (g *outputGate) hold(p pending) {
	i := len(g.held)
	for i > 0 && g.held[i-1].index > p.index {
		i--
	}
	g.held, g.questionBytes = slices.Insert(g.held, i, p), g.questionBytes+p.bytes
}

// open releases all that waits for the entries up to an index.
func (g *outputGate) open(verified uint64) {
	for len(g.held) > 0 && g.held[0].index <= verified {
		first := g.held[0]
		g.held[0] = pending{}
		g.held, g.questionBytes = g.held[1:], g.questionBytes-first.bytes
		first.release()
	}
}

// refuse ends the wait of the questions for which old is true.
func (g *outputGate) refuse(old func(since time.Duration) bool) {
	g.held = slices.DeleteFunc(g.held, func(p pending) bool {
		if p.refuse == nil || !old(p.since) {
			return false
		}
		g.questionBytes -= p.bytes
		p.refuse()
		return true
	})
}

// hold calls release once an entry that we have applied is verified, and after all that was held before. It never does if
// the state is dropped first. A leader makes no entry while MaxUnverified wait, and that bounds what is held.
func (r *Replica) hold(index uint64, release func()) {
	r.state.verification.gate.hold(pending{index: index, release: release})
}

// holdAnswer is hold for a report that was made after an entry.
func (r *Replica) holdAnswer(index uint64, bytes int, report *control.Report, done func(*control.Report)) {
	g := &r.state.verification
	refuse := func() { done(&control.Report{Error: "no majority has confirmed this replica's state"}) }
	switch {
	case index <= g.verified.index:
		done(report)
	case r.limits.MaxQueuedBytes.Reached(g.gate.questionBytes):
		refuse()
	default:
		g.gate.hold(pending{index, func() { done(report) }, refuse, bytes, r.world.Elapsed()})
		r.askOnce(index)
	}
}
