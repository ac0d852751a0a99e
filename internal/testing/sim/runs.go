package sim

import (
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/testing/sim/testservice"
)

// A handler's run has taken effect if the host keeps it, and its entry is committed. This file sees to the first, and
// executions.go to the second.

// A retractable program takes back what a run has reported, if the host undoes that run.
type retractable struct {
	sandbox.Program
	m *member

	drafts, timings, attempts int // how many the entry had before the latest run
}

var _ executor.Undoable = (*retractable)(nil)

func (p *retractable) Run(h sandbox.Host, message *sandbox.Message, fuel int64) (int64, error) {
	m := p.m
	m.begun, p.drafts, p.timings, p.attempts = callID{}, len(m.drafts), len(m.timings), len(m.attempts)
	return p.Program.Run(h, message, fuel)
}

// Trouble serves sandbox.TroubleOf.
func (p *retractable) Trouble() error { return sandbox.TroubleOf(p.Program) }

// Undone leaves the run's deadline to be checked, but its line and its calls never exist, and its attempt may be refused.
// checkUndone and the audit find any effect that it has left.
func (p *retractable) Undone() {
	m := p.m
	m.s.undone[m.begun] = true
	left := slices.DeleteFunc(m.timings[p.timings:], func(t timing) bool { return t.deed == testservice.Called })
	m.drafts, m.timings, m.attempts = m.drafts[:p.drafts], m.timings[:p.timings+len(left)], m.attempts[:p.attempts]
}

// checkUndone finds a reply that can only have come from a run which was said to be undone.
func (s *simulation) checkUndone() {
	for _, o := range s.clients.outcomes {
		if o.status == grid.Replied && s.undone[o.callID] && !s.handled[o.callID] {
			s.fail("promise 1: %v has a reply, though each of its runs was undone", o)
		}
	}
}
