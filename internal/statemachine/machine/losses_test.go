package machine

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// L1320. A backup may have the old registry's news on its way to a group: of an earlier restore, of a revival, or of an operator's word.
func TestARestoredGroupHeedsOnlyTheNewsOfItsOwnGrid(t *testing.T) {
	const service, revived = 1, 2
	earlier, latest := grid.Time(time.Hour), grid.Time(2*time.Hour)
	for _, restarts := range []bool{false, true} {
		s := newStore(t)
		founder := open(t, s)
		founder.Restored(Restore{At: latest})
		if restarts {
			write(t, s, founder.Cut())
			founder = open(t, s)
		}
		revivals := []*control.Loss{{Number: 1, Services: []uint32{revived}}}
		founder.env.NoteLosses(&control.Losses{Revivals: revivals})
		founder.env.NoteLosses(&control.Losses{EraSeries: uint64(grid.NewEraSeries(earlier)), Restore: &control.Loss{At: int64(earlier)}})

		added := open(t, newStore(t))
		added.env.NoteLosses(founder.env.Losses())

		series := grid.NewEraSeries(latest)
		for name, m := range map[string]*Machine{"a founder": founder, "an added group": added} {
			if loss := m.env.LossOf(revived); loss.GetAt() != int64(latest) || !loss.GetUnvouched() || m.env.EraSeries(revived) != series {
				t.Errorf("restarts: %v. The old grid's last calls would run again in %s: %v", restarts, name, m.env.Losses())
			}
			m.env.NoteLosses(&control.Losses{EraSeries: uint64(series), Revivals: revivals})
			if m.env.EraSeries(service) != series || m.env.EraSeries(revived) != series+1 {
				t.Errorf("restarts: %v. After a revival, %s has %v", restarts, name, m.env.Losses())
			}
		}
	}
}
