//go:build slow

package e2e

import (
	"testing"

	"meridian/internal/node/localgrid"
)

// S1620.
func TestAnOldDiskBesideAnEmptyOneHealsWhetherOrNotItIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	u.run("deploy examples/counter --address visits")
	g := u.openGrid()
	for i, rewind := range []func(*localgrid.Node) error{(*localgrid.Node).RewindData, (*localgrid.Node).Rewind} {
		u.toEach(g.Group(0), (*localgrid.Node).CopyDisk)
		u.toEach(g.Group(0), (*localgrid.Node).Kill)
		u.toEach(g.Group(0), (*localgrid.Node).Restart)
		u.must(g.WaitReady(t.Context()))
		total := []string{"5", "10"}[i]
		u.prints("call visits add 5", total)

		nodes := g.Group(0)
		u.toEach(nodes[:1], (*localgrid.Node).Kill) // so that it is ready only once its own disk has the call
		u.toEach(nodes[:1], (*localgrid.Node).Restart)
		u.must(g.WaitReady(t.Context()))
		u.toEach(nodes, (*localgrid.Node).Kill)
		u.must(rewind(nodes[1]))
		u.must(nodes[2].Wipe())
		u.toEach(nodes, (*localgrid.Node).Restart)
		u.must(g.WaitReady(t.Context()))
		u.prints("call visits get", total)
	}
}
