package sim

import (
	"testing"
	"time"

	"meridian/internal/grid"
	"meridian/internal/sim/witness"
)

// Each story here retells a seed that once failed. journal/bugs.md has the causes. Stories are kept and not
// seeds, because what a seed does changes with the code.

// spoilSeal starts a move whose seal will match no replica's copy: the source's leader diverges after the
// digests have been checked, sends what it alone has written, and is then replaced.
func (s *simulation) spoilSeal(mover *service) uint64 {
	var mend func()
	s.when(phaseExpect, func(*sighting) { mend = s.cutLinks(grid.Registry, 0) }) // so the source won't freeze
	s.when(phaseCopying, func(*sighting) { s.After(time.Second, s.cutLinks(1, 0)) })
	s.fill(mover, 100<<10)
	s.awaitCalls()
	id := s.startMove(mover, 1)
	s.awaitPhase(id, phaseChecked)

	s.diverge(s.groups[0].leader())
	s.outcomeOf(s.ask(mover, witness.Task{}))
	s.await(patience, s.unreadyReplicas)
	mend()
	s.expectEvent("hollow: wrong digest")
	return id
}

func TestASealThatMatchesNoCopyAbortsTheMove(t *testing.T) {
	story(t, calm(2, 3), func(s *simulation) {
		s.expectAborted(s.spoilSeal(s.deployOn(0)[0]))
	})
}

func TestAGroupWhoseCopiesAreAllBadSurvivesAPowerCut(t *testing.T) {
	story(t, calm(2, 3), func(s *simulation) {
		id := s.spoilSeal(s.deployOn(0)[0])
		s.pass(200 * time.Millisecond)
		s.cutPower(s.groups[1].members)()
		s.expectAborted(id)
	})
}
