package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/node/localgrid"
	"meridian/internal/node/localgrid/gridtest"
	"meridian/internal/protocol/grid"
)

// BenchmarkRequests offers requests at a fixed rate through one gateway, to 100 services of which a few are far busier than the rest.
// A request's wait is that of a client's call which replies with the server's response. Beside those go calls that do nothing.
//
//	go test ./internal/testing/e2e -run - -bench Requests/7_replicas_10000 -benchtime 100000x
func BenchmarkRequests(b *testing.B) {
	for _, c := range []struct {
		replicas, rate int
		words          string // "once" is for the service; with "moves" the busiest services change groups, and with "kill" the leader dies
	}{{7, 10_000, ""}, {3, 10_000, ""}, {3, 2_000, "once"}, {3, 2_000, "moves"}, {3, 2_000, "kill"}} {
		b.Run(strings.TrimSpace(fmt.Sprintf("%d replicas %d a second %s", c.replicas, c.rate, c.words)), func(b *testing.B) {
			if b.N > 1 { // the first run of one is only the framework's trial
				benchmarkRequests(b, c.replicas, c.rate, c.words)
			}
		})
	}
}

func benchmarkRequests(b *testing.B, replicas, rate int, words string) {
	var seen atomic.Int64
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen.Add(1)
		id, _ := io.ReadAll(r.Body)
		w.Write(id)
	}))
	defer site.Close()
	g := gridtest.StartWarm(b, localgrid.Options{Groups: 2, Replicas: replicas})
	addresses := make([]string, 100)
	for i := range addresses {
		addresses[i] = fmt.Sprint("f", i)
	}
	run := func(words ...string) {
		if out, err := exec.Command(gridtest.Binary(b), append(words, "--dir", g.Dir())...).CombinedOutput(); err != nil {
			b.Errorf("%v: %v\n%s", words, err, out)
		}
	}
	run("deploy", "./testdata/fetcher", "--group", "0", "--address", strings.Join(addresses, ","))
	run("egress", "allow", site.Listener.Addr().String())
	c, err := client.Dial(b.Context(), client.Config{Gateways: g.Gateways(), Token: g.Token()})
	if err != nil {
		b.Fatal(err)
	}
	defer c.Close()
	sessions := map[string]*client.Session{"wait": c.NewSession(), "list": c.NewSession()}
	var (
		mu                   sync.Mutex
		open                 sync.WaitGroup
		waits                = map[string][]time.Duration{}
		warmUp               = rate
		skewed               = rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(len(addresses)-1))
		began                = time.Now()
		cpuFrom, gatewayFrom time.Duration
		gateway              = g.Group(grid.Gateways)[0]
	)
	for i := range warmUp + b.N {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(rate))
		if time.Sleep(time.Until(due)); i == warmUp {
			cpuFrom, gatewayFrom = g.Usage().CPU, gateway.Usage().CPU
		}
		if i == warmUp+b.N/4 && words == "moves" {
			open.Go(func() {
				for round := range 5 {
					run(slices.Concat([]string{"move", "--to", fmt.Sprint(1 - round%2)}, addresses[:10])...)
				}
			})
		} else if i == warmUp+b.N/4 && words == "kill" {
			open.Go(func() {
				if leader, err := g.Leader(b.Context(), 0); err != nil || leader.Kill() != nil {
					b.Error("the leader was not killed: ", err)
				}
			})
		}
		send := func(method, body, want string) {
			open.Add(1)
			sessions[method].Go(addresses[skewed.Uint64()], method, []byte(body), func(reply client.Reply, err error) {
				defer open.Done()
				mu.Lock()
				defer mu.Unlock()
				if err != nil || string(reply.Body) != want {
					b.Errorf("%s %s: %q, %v", method, body, reply.Body, err)
				} else if i >= warmUp {
					waits[method] = append(waits[method], time.Since(due))
				}
			})
		}
		if send("wait", fmt.Sprint(i, " ", site.URL, " ", words), fmt.Sprint("replied 200  ", i)); i%20 == 0 {
			send("list", "", "")
		}
	}
	if open.Wait(); b.Failed() {
		return
	}
	for method, name := range map[string]string{"wait": "request", "list": "call"} {
		slices.Sort(waits[method])
		for _, p := range []int{50, 99, 100} {
			b.ReportMetric(waits[method][(len(waits[method])-1)*p/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, p))
		}
	}
	b.ReportMetric(float64(seen.Load()-int64(warmUp+b.N)), "repeats")
	b.ReportMetric(float64((g.Usage().CPU-cpuFrom).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64((gateway.Usage().CPU-gatewayFrom).Microseconds())/float64(b.N), "gateway-µs/op")
	b.ReportMetric(0, "ns/op")
}
