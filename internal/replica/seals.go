package replica

import (
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A frozen service's seal lets its move be committed, and from then on the source can't thaw it by itself. So the leader logs the seal only once
// it has heard from the registry since the freeze. It was heard shortly before, but most of the time in which its fall would strand
// the service lies between the two.
//
// The leader asks as soon as it has run the entry that freezes, and needn't wait for that to be committed or verified. The seal is in
// a later entry, whose results leave only when a majority has run both to the same hash. That covers every write that the mirror has sent.

// seals belong to a leader.
type seals struct {
	frozen []*control.Frozen // as of the last entry that has been run
	waits  map[uint64]sealWait
}

type sealWait struct {
	since  time.Duration // when the leader first saw the move frozen
	logged bool
}

// takeFrozen is given the frozen services after each entry.
func (l *leader) takeFrozen(frozen []*control.Frozen) {
	s := &l.seals
	if len(frozen) == len(s.frozen) && (len(frozen) == 0 || &frozen[0] == &s.frozen[0]) {
		return // the tasks have not changed
	}
	before := s.waits
	s.frozen, s.waits = frozen, make(map[uint64]sealWait, len(frozen))
	for _, f := range frozen {
		w, known := before[f.Move]
		if !known {
			w.since = l.r.world.Elapsed()
		}
		s.waits[f.Move] = w
	}
	l.reviewSeals()
}

// reviewSeals is also called when the registry answers, and at each tick.
func (l *leader) reviewSeals() {
	s := &l.seals
	for _, f := range s.frozen {
		if w := s.waits[f.Move]; !w.logged && l.streamSender.heardSince(grid.Registry, w.since) {
			s.waits[f.Move] = sealWait{w.since, true}
			l.observations.note().Frozen = append(l.observations.note().Frozen, f)
		}
	}
}
