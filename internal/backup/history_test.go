package backup

import (
	"context"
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

// A namedGrid has a history, and counts its cuts.
type namedGrid struct {
	fakeGrid
	status *apiv1.BackupStatus
}

func newNamedGrid(history string, restoredFrom ...*Manifest) namedGrid {
	g := namedGrid{edition(1), &apiv1.BackupStatus{Grid: "fake", History: history}}
	for _, m := range restoredFrom {
		g.status.Origins, g.status.LastCut = append(g.status.Origins, m.origin()), m.Cut
	}
	return g
}

func (g namedGrid) Backup(ctx context.Context, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	r, err := g.fakeGrid.Backup(ctx, q)
	r.Status = g.status
	return r, err
}

// backUp takes a backup, and prunes all but so many. It returns that, and the numbers of those that are left.
func (g namedGrid) backUp(t *testing.T, p place.Place, keep int) (*Manifest, string) {
	g.status.LastCut++
	m := must(Take(t.Context(), g, p, Options{Workers: 1, ChunkBytes: 100}))
	must(PruneAfter(t.Context(), p, m.ID, keep, time.Now()))
	var left []int
	for _, e := range checkAllWhole(t, p) {
		left = append(left, numberOf(e.ID))
	}
	return m, fmt.Sprint(left)
}

// L4011.
func TestADrillNeitherPrunesNorReplacesTheBackupsOfAGridThatGoesOn(t *testing.T) {
	p, first := new(place.Memory), newNamedGrid("first")
	first.backUp(t, p, 9)
	origin, _ := first.backUp(t, p, 9)
	drill := newNamedGrid("drill", origin)
	latest, _ := first.backUp(t, p, 9)
	drill.backUp(t, p, 1)
	if _, left := drill.backUp(t, p, 1); left != "[1 2 3 5]" {
		t.Errorf("the drill has left %s", left)
	}
	if _, err := FindToRestore(t.Context(), p, ""); err == nil || !strings.Contains(err.Error(), latest.ID) || !strings.Contains(err.Error(), "--id") {
		t.Errorf("with no choice, the error is %v", err)
	}
	if m := must(FindToRestore(t.Context(), p, "3")); m.ID != latest.ID {
		t.Errorf("the third is %s", m.ID)
	}
	if _, left := first.backUp(t, p, 1); left != "[5 6]" {
		t.Errorf("the first grid has left %s", left)
	}
}

func TestARestoredGridLeavesTheGridBeforeItsNewestBackup(t *testing.T) {
	p, first := new(place.Memory), newNamedGrid("first")
	first.backUp(t, p, 9)
	origin, _ := first.backUp(t, p, 9)
	restored := newNamedGrid("restored", origin)
	restored.backUp(t, p, 1)
	latest, left := restored.backUp(t, p, 1)
	if m := must(FindToRestore(t.Context(), p, "")); left != "[2 4]" || m.ID != latest.ID {
		t.Errorf("%s are left, and a restore takes %s", left, m.ID)
	}
}

// P5342. Such a backup is the same whether its grid has replaced the first or is a drill.
func TestARestoreSaysWhyItAsksAboutARestoredGridOfAnEarlierRelease(t *testing.T) {
	p := new(place.Memory)
	newNamedGrid("first").backUp(t, p, 9)
	latest, _ := newNamedGrid("restored, with no origins").backUp(t, p, 9)
	_, err := FindToRestore(t.Context(), p, "")
	for _, want := range []string{latest.ID, "--id", "409739d9"} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("the error lacks %q: %v", want, err)
		}
	}
}
