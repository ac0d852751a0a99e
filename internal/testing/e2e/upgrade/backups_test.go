//go:build slow

package upgrade

import (
	"strings"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
)

// L1141.
func TestTheSecondReleasesProgramTakesNoBackupAfterTheRollouts(t *testing.T) {
	last, place := buildOf(t, pinned(t, releasePin)), t.TempDir()
	g := startGrid(t, builds{release: buildOf(t, secondRelease), present: gridtest.Binary(t)}, "up --detach --port 0 --groups 1 --replicas 1")
	g.run(g.release, "backup %s", place)
	g.run(g.present, "backup %s", place)
	g.rollOutReleasesAfter(25)
	g.rollOut()
	g.fails("restart the schedule", g.release, "backup %s --keep 1", place)
	g.run(last, "backup %s", place) // a schedule that nobody has restarted
	g.run(g.present, "backup %s", place)
	if list := g.run(g.present, "backup verify %s", place); strings.Count(list, "whole") != 4 {
		t.Errorf("four backups have succeeded, and the place has:\n%s", list)
	}
}
