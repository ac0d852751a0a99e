package client_test

import (
	"context"
	"regexp"
	"strings"
	"sync"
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

// startSlowService returns a client of each of two gateways.
func startSlowService(t *testing.T) (operator, caller *client.Client) {
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 1, Replicas: 3, Gateways: 2})
	dial := func(gateway int) *client.Client {
		c, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways()[gateway : gateway+1], Token: g.Token(), Timeout: waitLimit})
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	operator, caller = dial(0), dial(1)
	code, err := guestbuild.Dir(t.Context(), "testdata/slow")
	must(t, err)
	_, err = operator.Grid().Deploy(t.Context(), connect.NewRequest(&apiv1.DeployRequest{
		Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "slow"}},
	}))
	must(t, err)
	return operator, caller
}

// The service runs without a pause, so nothing is stalled, and its backlog is at a gateway other than the one that is asked.
func TestStatusNamesAServiceWhoseCallsWaitAtAnotherGateway(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	operator, caller := startSlowService(t)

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

// Many callers flood one service for 20 s. Their gateway must say that it refuses them. The other must name the service whenever a call
// has waited for twice the 5 s that count as slow.
func TestStatusHidesNothingOfALastingFlood(t *testing.T) {
	slow.Only(t)
	const lasts, long = 20 * time.Second, 10 * time.Second
	const inTransit = 3 * time.Second // thousands of calls may end at once, and their callers hear of it one by one
	operator, caller := startSlowService(t)
	var callers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer callers.Wait()
	defer stop()
	status := func(c *client.Client) *apiv1.StatusResponse {
		response, err := c.Grid().Status(ctx, connect.NewRequest(new(apiv1.StatusRequest)))
		must(t, err)
		return response.Msg
	}
	var overdue atomic.Int64
	call := func() {
		late := time.AfterFunc(long, func() { overdue.Add(1) })
		if caller.Call(ctx, "slow", "unrolled", []byte("3000000")); !late.Stop() {
			overdue.Add(-1)
		}
	}
	agreedAt := time.Now()
	for began, burst, refusing := time.Now(), 5000, false; !refusing || time.Since(began) < lasts; burst = 100 {
		for range burst {
			callers.Go(call)
		}
		time.Sleep(100 * time.Millisecond)
		other := status(operator)
		named := strings.Contains(strings.Join(other.Stuck, "\n"), "group 0: slow has") && other.Condition != apiv1.Condition_CONDITION_HEALTHY
		if n := overdue.Load(); n == 0 || named {
			agreedAt = time.Now()
		} else if time.Since(agreedAt) > inTransit {
			t.Fatalf("%d calls have waited for %v, but the grid is %v, and lists %q", n, long, other.Condition, other.Stuck)
		}
		own := status(caller).Refusing
		if refusing = refusing || strings.Contains(strings.Join(own, "\n"), "group 0: slow is refused"); !refusing && time.Since(began) > waitLimit {
			t.Fatalf("the flooded gateway lists these refusals: %q", own)
		}
	}
}
