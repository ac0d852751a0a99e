package machine

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// L1320. A backup may have the registry's news of an earlier restore on its way to a group.
func TestOnlyAGroupThatWasAddedSinceHeedsNewsOfARestore(t *testing.T) {
	earlier, latest := grid.Time(time.Hour), grid.Time(2*time.Hour)
	for _, restarts := range []bool{false, true} {
		s := newStore(t)
		founder := open(t, s)
		founder.Restored(Restore{At: latest, Unwaited: time.Minute})
		if restarts {
			write(t, s, founder.Cut())
			founder = open(t, s)
		}
		founder.env.NoteRestore(earlier, 0, grid.NewEraSeries(earlier))

		added := open(t, newStore(t))
		added.env.NoteRestore(latest, time.Minute, grid.NewEraSeries(latest))

		for name, m := range map[string]*Machine{"a founder": founder, "an added group": added} {
			if !m.env.BeforeRestore(latest) || !m.env.MayBeBeforeRestore(latest.Add(time.Minute)) {
				t.Errorf("restarts: %v. The old grid's last calls would run again in %s", restarts, name)
			}
			if got, want := m.env.EraSeries(), grid.NewEraSeries(latest); got != want {
				t.Errorf("restarts: %v. The eras of %s are of series %d, and the grid's of %d", restarts, name, got, want)
			}
		}
	}
}
