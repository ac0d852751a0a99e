package gateway

import (
	"context"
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
