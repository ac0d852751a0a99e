package gateway

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"meridian/client"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/pipeline"
)

// Each service has one caller, so its nth call has run once and in order exactly if the reply is n.
func TestCallsRunOnceAndInOrderThroughLossMovesAndDyingGateways(t *testing.T) {
	t.Parallel()
	const services, rounds, burst = 20, 40, 25
	g := newTestGrid(t)
	g.loss = 0.05
	gateways := []*testGateway{g.open(0, Config{}), g.open(1, Config{}), g.open(2, Config{})}
	// A narrow token has the gateways refuse calls in the middle of their flows.
	secret := g.token(token.Claims{Role: token.Call, InFlight: 4000})
	session := g.client(client.Config{Gateways: []string{gateways[0].url, gateways[1].url, gateways[2].url}, Token: secret}).NewSession()

	var pending sync.WaitGroup
	var answered atomic.Int64
	for round := range rounds {
		before := answered.Load()
		for i := range services * burst {
			address, n := fmt.Sprint("s", i%services), round*burst+i/services+1
			pending.Add(1)
			session.Go(address, "add", nil, func(reply client.Reply, err error) {
				defer pending.Done()
				if answered.Add(1); err != nil || string(reply.Body) != strconv.Itoa(n) {
					t.Errorf("call %d to %s: %q, %v", n, address, reply.Body, err)
				}
			})
		}
		g.change(func() {
			for _, s := range g.services {
				if rand.IntN(4) == 0 {
					s.route = grid.Route{Owner: 1 - s.route.Owner, Epoch: s.route.Epoch + 1}
				}
			}
		})
		if round == rounds/3 || round == 2*rounds/3 {
			gateways[0].stop()
			gateways = gateways[1:]
		}
		eventually(t, "some call is answered", func() bool { return answered.Load() > before })
	}
	pending.Wait()
	for _, s := range g.services {
		want(t, fmt.Sprint(s.runs), fmt.Sprint(rounds*burst))
	}
	eventually(t, "all room is free", func() bool { return gateways[0].room.Load() == 0 })
}

func TestTheClientGetsEachKindOfError(t *testing.T) {
	g := newTestGrid(t)
	c := g.client(client.Config{Gateways: []string{g.open(0, Config{}).url}})
	if _, err := c.Call(t.Context(), "s", "reject", nil); !errors.Is(err, client.ErrRejected) || err.Error() != "rejected: no funds" {
		t.Error(err)
	}
	for _, target := range [][2]string{{"nobody", "add"}, {"s", grid.MethodOpen}} {
		if _, err := c.Call(t.Context(), target[0], target[1], nil); !errors.Is(err, client.ErrRefused) {
			t.Error(err)
		}
	}
	reply, err := c.Call(t.Context(), "s", "add", make([]byte, grid.MaxBodyBytes))
	want(t, fmt.Sprint(string(reply.Body), " ", reply.Group, reply.Epoch, err), "1 1 1 <nil>")
}

func TestOnePortServesEverythingOverTLS(t *testing.T) {
	source := httptest.NewTLSServer(nil)
	source.Close()
	g := newTestGrid(t)
	gateway := g.open(0, Config{TLS: &tls.Config{Certificates: source.TLS.Certificates}})
	cfg := client.Config{Gateways: []string{gateway.url}, Token: g.token(token.Claims{Role: token.Call})}
	if _, err := client.Dial(t.Context(), cfg); err == nil {
		t.Fatal("the client trusts a certificate from nowhere")
	}
	cfg.CA = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw})
	c := g.client(cfg)
	if _, err := c.Call(t.Context(), "s", "add", nil); err != nil {
		t.Fatal(err)
	}
	want(t, callOverAPI(c, "s", "add"), "2")
}

func TestADamagedFrameClosesOnlyItsOwnPipeline(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	bystander := g.client(client.Config{Gateways: []string{gateway.url}})
	conn := gateway.upgrade(g.token(token.Claims{Role: token.Call}))
	io.WriteString(conn, "\x03\x00\x00\x00sum!bad")
	io.Copy(io.Discard, conn)
	if _, err := bystander.Call(t.Context(), "s", "add", nil); err != nil {
		t.Fatal(err)
	}
}

func (g *testGateway) upgrade(secret string) io.ReadWriteCloser {
	r, _ := http.NewRequest(http.MethodGet, g.url+pipeline.Path, nil)
	r.Header = http.Header{"Authorization": {"Bearer " + secret}, "Connection": {"Upgrade"}, "Upgrade": {pipeline.Protocol}}
	response, err := http.DefaultClient.Do(r)
	if err != nil || response.StatusCode != http.StatusSwitchingProtocols {
		g.Fatal(response, err)
	}
	g.Cleanup(func() { response.Body.Close() })
	return response.Body.(io.ReadWriteCloser)
}

type farListener struct{ net.Listener }

func (farListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero} }
func (farListener) Close() error   { return nil }

func TestOffLoopbackNeedsTLS(t *testing.T) {
	if err := newTestGrid(t).open(0, Config{}).Serve(farListener{}); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Fatal(err)
	}
}

// BenchmarkPipeline reports the CPU of the client, the gateway, the router and the test's own groups together.
func BenchmarkPipeline(b *testing.B) {
	for _, c := range []struct{ services, window int }{{1, 1}, {1, 4096}, {30_000, 4096}} {
		b.Run(fmt.Sprintf("services=%d/window=%d", c.services, c.window), func(b *testing.B) {
			g := newTestGrid(b)
			session := g.client(client.Config{Gateways: []string{g.open(0, Config{}).url}}).NewSession()
			addresses, body, window := make([]string, c.services), make([]byte, 128), make(chan struct{}, c.window)
			for i := range addresses {
				addresses[i] = fmt.Sprint("s", i)
			}
			done := func(_ client.Reply, err error) {
				if <-window; err != nil {
					b.Error(err)
				}
			}
			run := func(calls int) {
				for i := range calls {
					window <- struct{}{}
					session.Go(addresses[i*7919%len(addresses)], "add", body, done)
				}
				eventually(b, "all calls have ended", func() bool { return len(window) == 0 })
			}
			run(c.services)
			b.ReportAllocs()
			b.ResetTimer()
			before := cpuTime()
			run(b.N)
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkHTTP is BenchmarkPipeline with a request for each call, 256 at a time.
func BenchmarkHTTP(b *testing.B) {
	for _, version := range []string{"1.1", "2"} {
		b.Run("version="+version, func(b *testing.B) {
			g := newTestGrid(b)
			url, secret := g.open(0, Config{}).url+callPath+"s/add", g.token(token.Claims{Role: token.Call})
			transport := &http.Transport{Protocols: new(http.Protocols), MaxIdleConnsPerHost: 256}
			transport.Protocols.SetUnencryptedHTTP2(version == "2")
			transport.Protocols.SetHTTP1(version != "2")
			defer transport.CloseIdleConnections()
			body, before := strings.Repeat("x", 128), cpuTime()
			b.ReportAllocs()
			b.SetParallelism(max(1, 256/runtime.GOMAXPROCS(0)))
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					r, _ := http.NewRequest(http.MethodPost, url, strings.NewReader(body))
					r.Header.Set("Authorization", "Bearer "+secret)
					response, err := transport.RoundTrip(r)
					if err != nil || response.StatusCode != http.StatusOK {
						b.Error(response, err)
						return
					}
					io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
			})
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
