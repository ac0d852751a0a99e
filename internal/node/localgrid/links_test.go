package localgrid_test

import (
	"testing"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

func TestALinkIsCutOneWayAndHeals(t *testing.T) {
	g := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3, Proxied: true})
	leader, err := g.Leader(patient(t), 0)
	check(t, err)
	muted, group := []*localgrid.Node{leader}, g.Group(grid.GroupID(0))
	check(t, g.CutLinks(muted, group))
	var successor *localgrid.Node
	eventually(t, "the others chose a leader that they can hear", func() bool {
		successor, err = g.Leader(patient(t), 0)
		return err == nil && successor != leader
	})

	// With the successor dead, the group has a majority only if the links have healed.
	g.HealLinks(muted, group)
	check(t, g.WaitReady(patient(t)), successor.Kill())
	_, err = g.Leader(patient(t), 0)
	check(t, err)
}
