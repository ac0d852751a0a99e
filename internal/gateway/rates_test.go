package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	apiv1 "meridian/api/v1"
	"meridian/client"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// spentToken returns a token that has used up its rate for good.
func spentToken(g *testGrid, gateway *testGateway) (string, *bearer) {
	secret := g.token(token.Claims{Role: token.Call, Rate: 100})
	b, err := gateway.bearers.check("Bearer "+secret, time.Now())
	if err != nil {
		g.Fatal(err)
	}
	b.rate.AllowN(time.Now(), 100)
	b.rate.SetLimit(rate.Every(time.Hour))
	for b.rate.Allow() {
	}
	return secret, b
}

// S940, P946.
func TestOnlyTheResendOfACallThatWasHeldAndGivenUpIsFree(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	_, b := spentToken(g, gateway)
	synctest.Test(t, func(t *testing.T) {
		p := &pipe{gateway: gateway.Gateway, bearer: b, sessions: map[string]grid.SessionID{}, resends: newFreeResends(b), closed: true}
		for _, test := range []struct {
			held, pause time.Duration
			code        outcome.Code
			free        bool
		}{
			{earnsResend, 0, outcome.Timeout, true},
			{earnsResend, 0, outcome.Unavailable, true},
			{earnsResend, 0, outcome.Replied, false},
			{earnsResend - 1, 0, outcome.Timeout, false},
			{earnsResend, resendWindow, outcome.Timeout, false},
		} {
			c := pipeline.Call{Tag: 1, Address: []byte("s"), Method: []byte("m"), Session: []byte("a"), Number: 1, FirstSent: 1}
			next := c
			next.Number++
			routed := p.admit(nil, &c)
			time.Sleep(test.held)
			p.takeOutcome(router.Outcome{Tag: routed[0].Tag, Code: test.code})
			if time.Sleep(test.pause); !p.mustWait(&next) || p.mustWait(&c) == test.free || !p.mustWait(&c) {
				t.Errorf("%+v", test)
			}
		}
	})
}

// S941, S943.
func TestAcknowledgementsAndWithdrawalsHaveARateOfTheirOwn(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	secret, b := spentToken(g, gateway)
	identity := fmt.Sprint("a/1/", time.Now().UnixMilli())
	limited := func(headers ...string) bool {
		response, _ := gateway.do("POST", callPath+"s/add", secret, "", headers...)
		return response.StatusCode == http.StatusTooManyRequests
	}
	all := func() string {
		return fmt.Sprint(limited("Meridian-Call", identity), limited("Meridian-Call", identity, "Meridian-Deadline", "1"), limited("Meridian-Call", identity, "Meridian-Deadline", "2"),
			limited("Meridian-Call", "a/1/0", "Meridian-Received", "1"))
	}
	want(t, all(), "true false false false")
	b.upkeep.SetBurst(0)
	want(t, all(), "true true true true")
}

// P945.
func TestAnExportGoesPastAGatewayThatRefusesItsToken(t *testing.T) {
	g := newTestGrid(t)
	gateways := []string{newTestGrid(t).open(0, Config{}).url, g.open(0, Config{}).url}
	c, err := client.New(client.Config{Gateways: gateways, Token: g.token(token.Claims{Role: token.Call})})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	stream, err := c.Grid().Export(t.Context(), connect.NewRequest(&apiv1.ExportRequest{Address: "s"}))
	if err == nil {
		defer stream.Close()
		stream.Receive()
		err = stream.Err()
	}
	if connect.CodeOf(err) != connect.CodePermissionDenied { // only the second gateway can tell that the role is too low
		t.Error(err)
	}
}
