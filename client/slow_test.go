package client_test

import (
	"regexp"
	"strings"
	"sync/atomic"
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

	// A flood would be refused, but a burst is left to drain. One that ends too soon is followed by a larger, so the speed of the machine doesn't matter.
	ctx, session := t.Context(), caller.NewSession()
	var waiting atomic.Int64
	named := regexp.MustCompile(`group 0: slow has \d+ calls waiting at gateway 1, the first for \d+s`)
	for began, burst := time.Now(), int64(5000); ; time.Sleep(100 * time.Millisecond) {
		if waiting.CompareAndSwap(0, burst) {
			for range burst {
				session.Go("slow", "unrolled", []byte("3000000"), func(client.Reply, error) { waiting.Add(-1) })
			}
			t.Logf("sent %d calls after %v", burst, time.Since(began))
			burst += 1000
		}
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
