//go:build slow

package upgrade

import (
	"strings"
	"testing"
)

// L1141.
func TestTheLastReleasesProgramTakesNoBackupAfterTheRollout(t *testing.T) {
	g := startLastRelease(t, "--groups 1 --replicas 1")
	place := t.TempDir()
	g.run(g.release, "backup %s", place)
	g.run(g.present, "backup %s", place)
	g.rollOut()
	g.fails("restart the schedule", g.release, "backup %s --keep 1", place)
	g.run(g.present, "backup %s", place)
	if list := g.run(g.present, "backup verify %s", place); strings.Count(list, "whole") != 3 {
		t.Errorf("three backups have succeeded, and the place has:\n%s", list)
	}
}
