//go:build slow

package upgrade

import (
	"path/filepath"
	"testing"

	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/replica/formats"
)

// These are the steps of "From an older release" in docs/upgrading.md.
func TestTheFirstReleaseIsUpgradedByWayOfTheLast(t *testing.T) {
	first, bridge, third := buildOf(t, firstRelease), buildOf(t, firstsBridge), buildOf(t, thirdRelease)
	g := startGrid(t, builds{release: first, present: gridtest.Binary(t)}, "up --detach --port 0 --groups 2 --replicas 3")
	l := g.deployLedgers(2, 2)
	d := l.runUpDebts(5)
	g.wantTooOld()
	g.run(first, "down")
	g.wantTooOld()
	g.fails(formats.ErrTooOld.Error(), g.present, "up --detach")
	g.fails(formats.ErrTooOld.Error(), g.present, "node %s", filepath.Dir(g.local.Group(0)[0].LogPath()))

	g.run(third, "rollout --via %s", bridge)
	g.wantTooOld()
	g.rollOutReleasesAfter(26)
	g.rollOut()
	g.awaitPresentBuild()
	l.collectReplies(d)
	l.awaitAlarms(d)
	g.run(g.present, "move %s --to 1", l.addresses[1])
	l.audit()
}

// wantTooOld checks that this build refuses the grid, and gives the step.
func (g *oldGrid) wantTooOld() {
	g.Helper()
	g.fails(formats.ErrTooOld.Error(), g.present, "rollout")
}
