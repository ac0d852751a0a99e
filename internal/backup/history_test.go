package backup

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
)

func TestAGridsPastEndsAtEachBackupThatItWasRestoredFrom(t *testing.T) {
	taken := func(history string, cut uint64, hour int) *Manifest {
		return &Manifest{ID: "any", Grid: "grid", History: history, Cut: cut, Began: time.Unix(int64(hour)*3600, 0)}
	}
	own := &apiv1.BackupStatus{Grid: "grid", History: "third", Origins: []*apiv1.BackupOrigin{taken("", 0, 2).origin(), taken("second", 5, 6).origin()}}
	for m, want := range map[*Manifest]bool{
		taken("", 0, 1): true, taken("", 0, 2): true, taken("", 0, 3): false, taken("", 4, 3): false,
		taken("second", 4, 9): true, taken("second", 5, 6): true, taken("second", 6, 5): false, // whatever the clocks have done
		taken("third", 9, 9): true, taken("rehearsal", 3, 4): false, {Grid: "another", History: "third"}: false,
	} {
		if m.IsPastOf(own) != want {
			t.Errorf("for %+v it is not %v", m, want)
		}
	}
}

func TestBackupsThatBeginInOneSecondAreInOrder(t *testing.T) {
	if earlier, later := newID(1, time.UnixMilli(90), "z"), newID(1, time.UnixMilli(100), "a"); earlier >= later {
		t.Errorf("%s is taken for newer than %s", earlier, later)
	}
}
