package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
)

func TestAGridsPastEndsAtEachBackupThatItWasRestoredFrom(t *testing.T) {
	taken := func(history string, cut uint64, hour int) *Manifest {
		return &Manifest{ID: fmt.Sprint(history, cut, hour), Grid: "grid", History: history, Cut: cut, Began: time.Unix(int64(hour)*3600, 0)}
	}
	own := &apiv1.BackupStatus{Grid: "grid", History: "third", Origins: []*apiv1.BackupOrigin{taken("", 0, 2).origin(), taken("second", 5, 6).origin()}}
	for m, want := range map[*Manifest]Lineage{
		taken("", 0, 1): UnknownHistory, taken("", 0, 2): OwnPast, taken("", 0, 3): LeftBehind, taken("", 4, 3): LeftBehind,
		taken("second", 4, 9): OwnPast, taken("second", 5, 6): OwnPast, taken("second", 6, 5): LeftBehind, // whatever the clocks have done
		taken("third", 9, 9): OwnPast, taken("rehearsal", 3, 4): LeftBehind, {Grid: "another", History: "third"}: LeftBehind,
	} {
		if m.LineageIn(own) != want {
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
		{"one with a cut that the grid has made, perhaps since a restore and for another place", 3, "other", "", false},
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

// L2130. a3ed2929 has restored the grid from a first backup, and left a second behind. The grid has since been rolled out, and has perhaps
// been backed up to another place. revive looks for open calls unless a backup is of the grid's own past.
func TestABackupThatAnEarlierReleasesRestoreHasLeftIsNotOfTheGridsPast(t *testing.T) {
	for _, cut := range []uint64{0, 2} {
		second := &Manifest{ID: newID(2, time.Unix(3600, 0), "b"), Grid: "grid", Cut: cut, Began: time.Unix(3600, 0)}
		elsewhere := &apiv1.FinishedBackup{Id: "elsewhere"}
		for _, own := range []*apiv1.BackupStatus{
			{Grid: "grid"}, {Grid: "grid", LastCut: 5, Last: elsewhere}, {Grid: "grid", LastCut: 5, Last: elsewhere, History: "named", LastUnnamed: "other"},
		} {
			if got := second.LineageIn(own); got != UnknownHistory {
				t.Errorf("with cut %d its lineage is %v in %v", cut, got, own)
			}
		}
		if got := second.LineageIn(&apiv1.BackupStatus{Grid: "grid", Last: elsewhere, History: "named", LastUnnamed: second.ID}); got != OwnPast {
			t.Errorf("a backup that was once the grid's last has the lineage %v", got)
		}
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
