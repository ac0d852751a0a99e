package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/identity/token"
)

func (g *testGrid) wantAllCallsHadEras() {
	g.Helper()
	g.change(func() {
		if g.eraless > 0 {
			g.Errorf("%d attempts had no era", g.eraless)
		}
	})
}

// L31.
func TestNoIdentityOfOurOwnLacksAnEra(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	c := g.client(client.Config{Gateways: []string{gateway.url}})
	want(t, gateway.post("s-http/add", secret, ""), "1")
	want(t, callOverAPI(c, "s-api", "add"), "1")
	reply, err := c.Call(t.Context(), "s-go", "add", nil)
	want(t, fmt.Sprint(string(reply.Body), err), "1<nil>")
	g.wantAllCallsHadEras()
}

func TestAQuestionForAnEraRunsNothingAndIsRefusedLikeACall(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	ask := func(address, body string) string {
		response, _ := gateway.do(http.MethodPost, callPath+address+"/add", secret, body, "Meridian-Call", "era")
		return fmt.Sprint(response.StatusCode, " ", response.Header.Get("Meridian-Era"))
	}
	want(t, ask("s", ""), "200 77")
	want(t, ask("s", "5"), "400 ")
	want(t, ask("nobody", ""), "404 ")
	want(t, ask("some-tenant:s", ""), "404 ")

	question := &apiv1.CallRequest{Address: "s", Identity: &apiv1.CallIdentity{Era: new(uint64)}}
	response, err := g.client(client.Config{Gateways: []string{gateway.url}}).Grid().Call(t.Context(), connect.NewRequest(question))
	if err != nil || response.Msg.Era != testEra {
		t.Errorf("the API answers %v, %v", response, err)
	}
	want(t, gateway.post("s/add", secret, ""), "1")
}

func TestACallThatWaitsForItsEraGetsOneThroughTheSuccessor(t *testing.T) {
	g := newTestGrid(t)
	old, successor := g.open(0, Config{}), g.open(1, Config{})
	g.change(func() { g.noErasFor = old.cfg.Router })
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		defer cancel()
		want(t, old.post("s/add", g.token(token.Claims{Role: token.Call}), ""), "1")
	})
	eventually(t, "the call's service is looked up", func() (found bool) {
		g.change(func() { found = len(g.services) > 0 })
		return found
	})
	address, _ := net.ResolveTCPAddr("tcp", strings.TrimPrefix(successor.url, "http://"))
	old.Forward(ctx, address)
	running.Wait()
	g.wantAllCallsHadEras()
}
