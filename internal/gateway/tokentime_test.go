package gateway

import (
	"io"
	"net/http"
	"testing"
	"time"

	"meridian/api/v1/apiv1connect"
	"meridian/client"
	"meridian/internal/identity/token"
)

// H4202.
func TestATokenIsJudgedByTheGroupsTime(t *testing.T) {
	for ahead, answer := range map[time.Duration]string{time.Hour: "refusal unauthenticated", -time.Hour: "1"} {
		g := newTestGrid(t)
		g.ahead = ahead
		shop := g.addUserKey("shop")
		gateway, expiry := g.openForUsers(0, Config{}), time.Now().Add(ahead/2)
		want(t, gateway.post("s/add", g.token(token.Claims{Role: token.Operate, Expires: expiry}), ""), answer)
		want(t, gateway.post("shop:a/add", shop.sign(token.User{Subject: "alice", Expires: expiry}), ""), answer)
	}
}

func TestAPipelineEndsByTheGroupsTime(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	conn := g.open(0, Config{}).upgrade(g.token(token.Claims{Role: token.Call}))
	g.change(func() { g.ahead = 2 * time.Hour })
	defer time.AfterFunc(time.Minute, func() { conn.Close() }).Stop()
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Error(err)
	}
}

func TestAGatewayThatHasNotHeardTheTimeServesOnlyOperators(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	g.timeless = true
	gateway, caller := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	for _, secret := range []string{caller, g.token(token.Claims{Role: token.Deploy, Tenant: "shop"}), g.token(token.Claims{Role: token.Operate, Expires: time.Unix(1, 0)})} {
		want(t, gateway.post("s/add", secret, ""), "refusal unavailable retryable")
	}
	want(t, gateway.post("s/add", g.token(token.Claims{Role: token.Operate}), ""), "1")
	ready, _ := gateway.do(http.MethodGet, "/readyz", "", "")
	want(t, ready.Status, "503 Service Unavailable")
	g.change(func() { g.timeless = false })
	eventually(t, "it serves all", func() bool { return gateway.post("s/add", caller, "") == "2" })
}

// P4324.
func TestAnAPICallOutlastsItsToken(t *testing.T) {
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	gateway.tokenGrace = time.Hour // however slow this machine is
	g.change(func() { g.mute = true })
	ended := make(chan string)
	go func() {
		ended <- callOverAPI(g.client(client.Config{Gateways: []string{gateway.url}, Token: secret}), "s", "add")
	}()
	eventually(t, "the call is in", func() bool { return gateway.bearer(secret).calls.Load() > 0 })
	gateway.bearers.sweep(time.Now().Add(2 * time.Hour))
	g.change(func() { g.mute = false })
	want(t, <-ended, "1")
}

// H5301.
func TestASlowAPICallEndsWithItsToken(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	b := gateway.bearer(secret)
	go func() {
		for b.calls.Load() == 0 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		gateway.bearers.sweep(time.Now().Add(2 * time.Hour))
	}()
	began := time.Now()
	response, body := gateway.do(http.MethodPost, apiv1connect.GridCallProcedure, secret, `{"address":"s","method":"hang"}`, "Content-Type", "application/json", "Meridian-Timeout", "40000")
	if took := time.Since(began); response.StatusCode != http.StatusGatewayTimeout || took < tokenGrace || took >= 30*time.Second {
		t.Errorf("it has ended after %v with %s", took, body)
	}
}
