package client_test

import (
	"context"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/sandbox/guestbuild"
	"meridian/internal/testing/slow"
)

// The service runs without a pause, so nothing is stalled, and its backlog is at a gateway other than the one that is asked.
func TestStatusNamesAServiceWhoseCallsWaitAtAnotherGateway(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 2})
	dial := func(gateway int) *client.Client {
		c, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways()[gateway : gateway+1], Token: g.Token(), Timeout: waitLimit})
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	operator, caller := dial(0), dial(1)
	code, err := guestbuild.Dir(t.Context(), "testdata/slow")
	must(t, err)
	_, err = operator.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "slow"}},
	}))
	must(t, err)

	// Callers are added until status names the service, so the speed of the machine doesn't matter. Most come at first, before the flood is refused.
	var callers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer callers.Wait()
	defer stop()
	named := regexp.MustCompile(`group 0: slow has \d+ calls waiting at gateway 1, the first for \d+s`)
	for began, burst := time.Now(), 5000; ; time.Sleep(100 * time.Millisecond) {
		for range burst {
			callers.Go(func() { caller.Call(ctx, "slow", "unrolled", []byte("3000000")) })
		}
		burst = 100
		status, err := operator.Grid().Status(ctx, connect.NewRequest(new(apiv1.StatusRequest)))
		must(t, err)
		lines := strings.Join(status.Msg.Stuck, "\n")
		if named.MatchString(lines) && status.Msg.Condition == apiv1.Condition_CONDITION_DEGRADED {
			t.Logf("after %v: %s", time.Since(began), lines)
			return
		}
		if time.Since(began) > waitLimit {
			t.Fatalf("the grid is %v, with %d calls waiting in the group, and lists %q", status.Msg.Condition, status.Msg.Groups[0].Load.GetWaiting(), lines)
		}
	}
}
