//go:build slow

package hostile

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	apiv1 "meridian/api/v1"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
)

// A compilation takes a second that calls need, and up to a gigabyte (S4100, S4101).
func TestEachReplicaHasAChildCompileItsModules(t *testing.T) {
	t.Parallel()
	r := &trial{T: t, grid: gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 3, Cache: localgrid.OwnCaches})}
	r.operator = r.dial(r.grid.Token(), waitLimit)
	code, err := guestbuild.Dir(t.Context(), "../../../sandbox/testdata/probe")
	r.must(err)
	_, err = r.operator.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: placed(0, "new")}))
	r.must(err)
	_, err = r.operator.Call(t.Context(), "new", "typical", []byte("words"))
	r.must(err)
	compiled := 0
	for _, n := range r.grid.Group(0) {
		p, err := procfs.NewProc(n.PID())
		r.must(err)
		stat, err := p.Stat()
		if r.must(err); stat.CUTime > 0 {
			compiled++
		}
	}
	if compiled < 2 { // a deploy waits for a majority
		t.Errorf("the children of %d replicas have used any time", compiled)
	}
}
