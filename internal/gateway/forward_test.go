package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// forwardWhileOpen makes a call that has no identity, and has its gateway forward to another while the call is open.
func forwardWhileOpen(t *testing.T, g *testGrid, meanwhile func(), headers ...string) (response *http.Response, body string) {
	return forwardAs(t, g, g.open, g.token(token.Claims{Role: token.Call}), "s", meanwhile, headers...)
}

func forwardAs(t *testing.T, g *testGrid, open func(uint16, Config) *testGateway, secret, service string, meanwhile func(), headers ...string) (response *http.Response, body string) {
	old, successor := open(0, Config{}), open(1, Config{})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	g.change(func() { g.deaf = old.cfg.Router })
	running.Go(func() {
		defer cancel()
		response, body = old.do("POST", callPath+service+"/add", secret, "", headers...)
	})
	eventually(t, "the call has run", func() (ran bool) {
		g.change(func() { ran = len(g.services) > 0 && g.services[0].runs > 0 })
		return ran
	})
	g.change(meanwhile)
	address, _ := net.ResolveTCPAddr("tcp", strings.TrimPrefix(successor.url, "http://"))
	old.Forward(ctx, address)
	return
}

func TestACallThatHasRunGetsItsOwnOutcomeThroughTheSuccessor(t *testing.T) {
	response, body := forwardWhileOpen(t, newTestGrid(t), func() {})
	if response.StatusCode != http.StatusOK || body != "1" || !response.Close {
		t.Errorf("got %v %q, closing: %v", response.Status, body, response.Close)
	}
}

func TestTheSuccessorsRefusalIsNotPassedOnForACallThatMayHaveRun(t *testing.T) {
	g := newTestGrid(t)
	response, body := forwardWhileOpen(t, g, func() { g.mute = true }, "Meridian-Timeout", "1500")
	if response.StatusCode != http.StatusGatewayTimeout {
		t.Errorf("got %v %s", response.Status, body)
	}
}

func TestABusyConnectionsNextCallIsForwarded(t *testing.T) {
	g := newTestGrid(t)
	old, successor, secret := g.open(0, Config{}), g.open(1, Config{}), g.token(token.Claims{Role: token.Call})
	transport := &http.Transport{MaxConnsPerHost: 1}
	defer transport.CloseIdleConnections()
	call := func(want string) (last bool) {
		request, _ := http.NewRequest(http.MethodPost, old.url+"/v1/call/s/add", strings.NewReader("body"))
		request.Header.Set("Authorization", "Bearer "+secret)
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); string(body) != want {
			t.Fatalf("got %v %q, not %q", response.Status, body, want)
		}
		return response.Close
	}
	if call("1") || call("2") || call("3") {
		t.Fatal("the connection was not kept")
	}
	address, _ := net.ResolveTCPAddr("tcp", strings.TrimPrefix(successor.url, "http://"))
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { old.Forward(t.Context(), address) })
	<-old.ctx.Done()
	if !call("4") {
		t.Error("the client is not told to connect again")
	}
}

// forwardOpenCalls has a gateway forward once so many calls are open at it.
func forwardOpenCalls(t *testing.T, g *testGrid, calls int, successor string, call func(old *testGateway, i int)) {
	old := g.open(0, Config{})
	g.change(func() { g.deaf = old.cfg.Router })
	var running sync.WaitGroup
	for i := range calls {
		running.Go(func() { call(old, i) })
	}
	eventually(t, "the calls have run", func() (ran bool) {
		g.change(func() { ran = len(g.services) > 0 && g.services[0].runs == calls })
		return ran
	})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		running.Wait()
		cancel()
	}()
	address, _ := net.ResolveTCPAddr("tcp", strings.TrimPrefix(successor, "http://"))
	old.Forward(ctx, address)
	running.Wait()
}

func TestATenantsOpenCallsAreForwardedHoweverManyTokensItHas(t *testing.T) {
	g := newTestGrid(t)
	g.tenants = []*apiv1.Tenant{{Name: "shop"}}
	successor := g.open(1, Config{HasPredecessor: func() bool { return true }})
	forwardOpenCalls(t, g, maxOpen/int(pipelineWeight)+20, successor.url, func(old *testGateway, i int) {
		secret := g.token(token.Claims{Role: token.Call, Tenant: "shop", Subject: fmt.Sprint("shop:", i)})
		if response, body := old.do("POST", "/v1/call/shop:s/add", secret, ""); response.StatusCode != http.StatusOK {
			t.Errorf("got %v %s", response.Status, body)
		}
	})
}

func TestAForwardedCallKeepsTheTimeThatItHasForADeferredReply(t *testing.T) {
	const timeout = 3 * pipeline.MaxTimeout
	successor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, in, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", pipeline.Protocol)
		frame, _ := pipeline.ReadFrame(in.Reader)
		var c pipeline.Call
		var batch pipeline.Batch
		c.Read(new(wire.Read(frame)))
		batch.AddOutcome(&pipeline.Outcome{Tag: c.Tag, Code: outcome.Replied, Body: []byte(c.DeferredTimeout().String())})
		batch.Flush(conn)
		conn.(*net.TCPConn).CloseWrite()
		io.Copy(io.Discard, conn)
	}))
	defer successor.Close()
	g := newTestGrid(t)
	forwardOpenCalls(t, g, 1, successor.URL, func(old *testGateway, _ int) {
		_, body := old.do("POST", "/v1/call/s/add", g.token(token.Claims{Role: token.Call}), "", "Meridian-Timeout", fmt.Sprint(timeout.Milliseconds()))
		if left, _ := time.ParseDuration(body); left <= pipeline.MaxTimeout || left > timeout {
			t.Errorf("the successor was given %q", body)
		}
	})
}
