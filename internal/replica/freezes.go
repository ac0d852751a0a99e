package replica

import (
	"time"

	"meridian/internal/protocol/grid"
)

// A frozen service can't run again until the registry has decided its move. So the leader asks the registry while the services that
// are ready still run, and they are frozen in the entry that logs its answer (host/departure/freeze.go). Only a registry that goes down between
// that answer and its decision strands them.
//
// Two answers are logged at least Move.WaveInterval apart. A lone move doesn't wait for that, and many are frozen in waves.

// freezes belong to a leader.
type freezes struct {
	wanted bool          // as of the last entry that has been run
	askAt  time.Duration // only what the registry says after this counts
	timer  bool
}

// wishToFreeze is told after each entry whether any service is ready.
func (l *leader) wishToFreeze(wanted bool) {
	if f := &l.freezes; wanted != f.wanted {
		f.wanted, f.askAt = wanted, max(f.askAt, l.r.world.Elapsed())
		l.reviewFreezes()
	}
}

// reviewFreezes is also called when the registry answers, and at each tick.
func (l *leader) reviewFreezes() {
	f, r, now := &l.freezes, l.r, l.r.world.Elapsed()
	if f.wanted && now >= f.askAt && l.streamSender.heardSince(grid.Registry, f.askAt) {
		l.observations.note().MayFreeze = true
		f.askAt = now + r.cfg.Limits.Move.WaveInterval.Use()
	}
	if f.wanted && now < f.askAt && !f.timer {
		f.timer = true
		r.control.After(f.askAt-now, func() {
			if f.timer = false; r.leader == l {
				l.reviewFreezes()
				r.settle()
			}
		})
	}
}
