package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox/guestbuild"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const counters = 8

func TestOnRealProcesses(t *testing.T) {
	g := gridtest.StartWarm(t, localgrid.Options{Groups: 2, Replicas: 3, Gateways: 2})
	c, err := client.Dial(t.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token()})
	must(t, err)
	defer c.Close()
	code, err := guestbuild.Dir(t.Context(), "../examples/counter")
	must(t, err)
	deploy := &apiv1.DeployRequest{Module: &apiv1.Module{Code: code}, Services: []*apiv1.NewService{{Address: "plain"}}}
	for i := range counters {
		deploy.Services = append(deploy.Services, &apiv1.NewService{Address: fmt.Sprint("c", i), Group: new(uint32(0))})
	}
	_, err = c.Grid().Deploy(t.Context(), connect.NewRequest(deploy))
	must(t, err)

	t.Run("the kinds of error", func(t *testing.T) { testKinds(t, g, c) })
	t.Run("order through faults", func(t *testing.T) { testOrder(t, g, c) })
}

func testKinds(t *testing.T, g *localgrid.Grid, c *client.Client) {
	if _, err := c.Call(t.Context(), "plain", "add", []byte("no number")); !errors.Is(err, client.ErrRejected) {
		t.Error(err)
	}
	now := time.Now()
	for i, step := range []struct {
		address string
		number  int
		stamp   time.Time
		want    string
	}{
		{"plain", 1, now, "200 1"},
		{"plain", 1, now, "200 1"},
		{"nobody", 1, now, `"code":"unknown_address","kind":"refusal"`},
		{"plain", 3, now, `"code":"gap","kind":"refusal"`},
		{"plain", 2, now.Add(time.Hour), `"code":"bad_stamp","kind":"refusal"`},
		{"plain", 2, now.Add(-time.Hour), `"code":"outcome_unknown","reason":"expired"`},
		{"plain", 2, now, "200 2"},
		{"plain", 3, now, "200 3"},
	} {
		r, _ := http.NewRequest(http.MethodPost, g.Gateways()[i%2]+"/v1/call/"+step.address+"/add", strings.NewReader("1"))
		r.Header.Set("Authorization", "Bearer "+g.Token())
		r.Header.Set("Meridian-Call", fmt.Sprintf("s/%d/%d", step.number, step.stamp.UnixMilli()))
		response, err := http.DefaultClient.Do(r)
		must(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if got := fmt.Sprintf("%d %s", response.StatusCode, body); !strings.Contains(got, step.want) {
			t.Errorf("step %d: got %s, want %s", i, got, step.want)
		}
	}
}

// Each counter has one caller that adds 1, so its nth call has run once and in order exactly if the reply is n.
func testOrder(t *testing.T, g *localgrid.Grid, c *client.Client) {
	var callers sync.WaitGroup
	stop, arrived := make(chan struct{}), make(chan struct{}, counters)
	defer callers.Wait()
	defer close(stop)
	for i := range counters {
		callers.Go(func() {
			var pending sync.WaitGroup
			defer pending.Wait()
			window, session, address := make(chan struct{}, 32), c.NewSession(), fmt.Sprint("c", i)
			arrive := sync.OnceFunc(func() { arrived <- struct{}{} })
			for n := 1; !t.Failed(); n++ {
				select {
				case window <- struct{}{}:
				case <-stop:
					return
				}
				pending.Add(1)
				session.Go(address, "add", []byte("1"), func(reply client.Reply, err error) {
					if err != nil || string(reply.Body) != strconv.Itoa(n) {
						t.Errorf("call %d to %s: %q, %v", n, address, reply.Body, err)
					}
					if reply.Group == 1 || t.Failed() {
						arrive()
					}
					<-window
					pending.Done()
				})
			}
			arrive()
		})
	}
	order := new(apiv1.OrderRequest)
	for i := range counters {
		order.Moves = append(order.Moves, &apiv1.Placement{Address: fmt.Sprint("c", i), Group: 1})
	}
	_, err := c.Grid().Order(t.Context(), connect.NewRequest(order))
	must(t, err)
	for range counters {
		<-arrived
	}
	leader, err := g.Leader(t.Context(), 1)
	must(t, err)
	must(t, leader.Kill())

	first, second := g.Node(grid.NodeID{Group: grid.Gateways}), g.Node(grid.NodeID{Group: grid.Gateways, Index: 1})
	must(t, first.Kill())
	must(t, first.Restart())
	must(t, first.WaitReady(t.Context()))
	must(t, second.Pause())
	defer second.Resume()
	for i := range counters {
		_, err := c.Call(t.Context(), fmt.Sprint("c", i), "get", nil)
		must(t, err)
	}
}
