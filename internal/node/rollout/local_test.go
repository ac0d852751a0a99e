//go:build linux

package rollout_test

import (
	"testing"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/testing/slow"
)

type localGrid struct {
	operator
	grid      *localgrid.Grid
	old, next string
}

func startLocal(t *testing.T, groups int) localGrid {
	next := gridtest.Successor(t)
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: groups, Replicas: 3})
	l := localGrid{operator{T: t, dir: g.Dir()}, g, gridtest.Binary(t), next}
	l.run("", l.old, "deploy", "./testdata/latch", "--address", "latch", "--group", "0")
	return l
}

func (l localGrid) client() client.Config {
	return client.Config{Gateways: l.grid.Gateways(), Token: l.grid.Token()}
}

func TestNoCallFailsInARolloutWithEqualFormatsOrNewOnes(t *testing.T) {
	slow.Only(t)
	l := startLocal(t, 1)
	pids := map[*localgrid.Node]int{}
	for _, n := range l.grid.Nodes() {
		pids[n] = n.PID()
	}
	for _, binary := range []string{l.sibling(l.old), l.next} {
		l.underLoad(l.client(), func() { l.run("The grid is ready", binary, "rollout") })
		for n, pid := range pids {
			l.eventually(n.ID.String()+" has switched in its own process", func() bool { return n.PID() == pid && runs(pid, binary) })
		}
	}
	l.run("runs this build already", l.next, "rollout")
	l.fails("is older than the grid", l.old, "rollout")
}
