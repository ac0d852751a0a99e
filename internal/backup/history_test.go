package backup

import (
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
	"meridian/internal/testing/knownbug"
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

// L2130.
func TestNoBackupIsChosenThatAnEarlierReleasesRestoreMayHaveLeftBehind(t *testing.T) {
	id := newID(2, time.Unix(0, 0), "b")
	for _, c := range []struct {
		what      string
		cut       uint64
		last      string
		history   string
		wantTaken bool
	}{
		{"an earlier release's, after a restore of the first", 0, "", "", false},
		{"an earlier release's, while the grid's last is in another place", 0, "other", "", false},
		{"an earlier release's, and the grid's last", 0, id, "", true},
		{"one with a cut that the grid has not made", 4, "other", "", false},
		{"one that the grid has not heard the end of", 3, "other", "", true},
		{"one of a history that has a name", 4, "other", "named", true},
	} {
		p := new(place.Memory)
		if err := writeManifest(t.Context(), p, manifestFolder, &Manifest{ID: id, Grid: "grid", History: c.history, Cut: c.cut}); err != nil {
			t.Fatal(err)
		}
		_, err := FindOwn(t.Context(), p, &apiv1.BackupStatus{Grid: "grid", History: c.history, LastCut: 3, Last: &apiv1.FinishedBackup{Id: c.last}})
		if (err == nil) != c.wantTaken || err != nil && !strings.Contains(err.Error(), "--id") {
			t.Errorf("%s: the error is %v", c.what, err)
		}
	}
}

// a3ed2929 has taken two backups, and restored the first. The grid has since been rolled out. revive checks open calls only if the answer is no.
func TestABackupThatAnEarlierReleasesRestoreHasLeftIsNotOfTheGridsPast(t *testing.T) {
	if knownbug.Open(t, "L2130", `it passes for one of the grid's past`) {
		return
	}
	second := &Manifest{ID: newID(2, time.Unix(3600, 0), "b"), Grid: "grid", Began: time.Unix(3600, 0)}
	if second.IsPastOf(&apiv1.BackupStatus{Grid: "grid"}) {
		t.Error("it passes for one of the grid's past")
	}
}

// L2170. This build has restored the grid since, from a later backup in another place, or from the one in question.
func TestALaterRestoreVouchesForNoOtherBackupOfAnEarlierRelease(t *testing.T) {
	old := &Manifest{ID: newID(2, time.Unix(3600, 0), "b"), Grid: "grid", Began: time.Unix(3600, 0)}
	later := &Manifest{ID: "later", Grid: "grid", Cut: 1, Began: time.Unix(7200, 0)}
	p := new(place.Memory)
	if err := writeManifest(t.Context(), p, manifestFolder, old); err != nil {
		t.Fatal(err)
	}
	for _, from := range []*Manifest{later, old} {
		_, err := FindOwn(t.Context(), p, &apiv1.BackupStatus{Grid: "grid", History: "named", Origins: []*apiv1.BackupOrigin{from.origin()}})
		if (err == nil) != (from == old) || err != nil && !strings.Contains(err.Error(), "may have left it behind") {
			t.Errorf("after a restore from %s, the error is %v", from.ID, err)
		}
	}
}
