package gateway

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"meridian/internal/identity/token"
)

// forwardWhileOpen makes a call that has no identity, and has its gateway forward to another while the call is open.
func forwardWhileOpen(t *testing.T, g *testGrid, meanwhile func(), headers ...string) (response *http.Response, body string) {
	old, successor := g.open(0, Config{}), g.open(1, Config{})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	g.change(func() { g.deaf = old.cfg.Router })
	running.Go(func() {
		defer cancel()
		response, body = old.do("POST", "/v1/call/s/add", g.token(token.Claims{Role: token.Call}), "", headers...)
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
