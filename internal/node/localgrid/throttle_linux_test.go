package localgrid_test

import (
	"context"
	"testing"

	"github.com/prometheus/procfs"

	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
)

func TestAThrottledNodeStopsAndRunsInTurn(t *testing.T) {
	t.Parallel()
	n := gridtest.Start(t, localgrid.Options{Groups: 1, Replicas: 1}).Group(0)[0]
	stopped := func() bool {
		process, err := procfs.NewProc(n.PID())
		check(t, err)
		stat, err := process.Stat()
		check(t, err)
		return stat.State == "T"
	}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- n.Throttle(ctx) }()
	for range 3 {
		eventually(t, "the node is stopped", stopped)
		check(t, n.WaitReady(patient(t)))
	}
	cancel()
	check(t, <-ended, n.WaitReady(patient(t)))

	if check(t, n.Pause(), n.Throttle(ctx)); !stopped() {
		t.Error("the end of a throttle has ended a pause")
	}
}
