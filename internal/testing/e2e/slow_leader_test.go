package e2e

import (
	"context"
	"fmt"
	"testing"

	"meridian/internal/node/localgrid"
)

func TestAThrottledLeaderGivesWayAndStatusNamesIt(t *testing.T) {
	u := newWarmUser(t) // not in parallel: on a machine that starves all replicas, none is much worse
	u.run("up --detach --groups 1 --replicas 3 --port 0")
	g, err := localgrid.Open(u.gridDir())
	u.must(err)
	sick, err := g.Leader(t.Context(), 0)
	u.must(err)
	ctx, mend := context.WithCancel(t.Context())
	mended := make(chan error)
	go func() { mended <- sick.Throttle(ctx) }()

	u.shows("status", fmt.Sprintf("replica %d gave up the lead", sick.ID.Index))
	u.shows("status 0", "degraded", fmt.Sprintf("replica %d is slow", sick.ID.Index), "for CPU time")
	mend()
	u.must(<-mended)
	u.waitUntil("the grid is healthy", func() bool {
		_, _, err := u.try(nil, "status --check")
		return err == nil
	})
}
