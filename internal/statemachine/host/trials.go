package host

import (
	"time"

	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/executor"
)

// Nothing shows that a handler is long until it has run, so a crowd of them that begin at once would each hold up the group
// before it counted as slow. A group that has lately had a long step, and has many services waiting, is therefore wary: it runs
// a handler on trial, with a sixteenth of LongStep. If that is not enough, the run is undone and its message is put back. The
// service's next trial is four times as long, and after the last it counts as slow, and gets all of its fuel in a slow service's turn.
//
// So a neighbour waits for each of a crowd only a few times as long as it needs itself. A trial that is cut short decides
// nothing, and all of this goes by fuel, which is the same on every replica.

const maxTrials = 3

// A run that is cut short leaves its seed for the next. With a new one, the draws that lead to little work would come more
// often than the others. Each source of work has its own, or 0, since another's may run in between.
type seeds [sources]uint64

const (
	fromMail = iota
	fromClients
	fromTimers
	fromRetries
	sources
)

// newSeed takes in the trials, which tell apart the runs that handled doesn't count.
func (s *service) newSeed() uint64 {
	return (s.handled<<32|uint64(s.id))*0x9e3779b97f4a7c15 ^ uint64(s.calendar) ^ uint64(s.trials)<<60
}

func (d seeds) append(b []byte) []byte {
	for _, seed := range d {
		b = wire.Uint(b, seed)
	}
	return b
}

func readSeeds(r *wire.Reader) (d seeds) {
	for i := range d {
		d[i] = r.Uint()
	}
	return d
}

// noteSlowSteps is called between rounds. A shard's own slowUntil may forget, at a restart, a service that has left.
func (h *Host) noteSlowSteps() {
	for _, w := range h.shards {
		h.slowUntil = max(h.slowUntil, w.slowUntil)
	}
}

// stayWary begins an entry. On a slow machine one entry of a crowd's long steps can outlast all the wariness that they cause, and then
// so would the next. So the time since the last entry counts for no more than the shortest of long steps is remembered.
func (h *Host) stayWary() {
	if h.overrun > 0 && h.env.Before < h.slowUntil && h.hasCrowd() {
		counted := h.limits.LongStep.Get() * time.Duration(h.limits.SlowSteps.Get())
		h.slowUntil = h.slowUntil.Add(max(0, h.env.Now.Sub(h.env.Before)-counted))
	}
}

func (h *Host) wary() bool { return h.env.Now < h.slowUntil && h.hasCrowd() }

func (h *Host) hasCrowd() bool {
	waiting := 0
	for _, w := range h.shards {
		waiting += w.turns.Listed.Len() + len(w.passed)
	}
	return h.limits.Crowd.Exceeded(waiting)
}

// allowedFuel is what the service's next handler gets.
func (s *service) allowedFuel() int64 {
	if !s.shard.host.round.wary || s.slow() {
		return sandbox.MaxFuel
	}
	return min(fuel(s.shard.limits.LongStep.Get())>>(2*(maxTrials-1-s.trials)), sandbox.MaxFuel)
}

// suspect reports whether the service has a handler waiting that has outlasted all trials.
func (s *service) suspect() bool { return s.trials == maxTrials }

func (s *service) setTrials(n int) {
	if s.suspect() {
		s.shard.suspects--
	}
	if s.trials = n; s.suspect() {
		s.shard.suspects++
	}
}

// countTrial follows a step that has used so much fuel. A service begins its trials anew when it is idle, or has had its long step.
func (w *shard) countTrial(s *service, used int64, migrated bool) {
	switch {
	case s.looksUp && s.lookup.begun:
		s.handled--
	case w.verdict == executor.CutShort && !migrated:
		w.env.Note("trial cut short")
		s.handled-- // so that the same kind of work comes next
		s.setTrials(s.trials + 1)
	case s.trials > 0 && (used == 0 || w.limits.LongStep.Exceeded(timeOf(used)) || w.env.Now >= w.host.slowUntil):
		s.setTrials(0)
	}
}
