package gateway

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/identity/token"
)

// A client that is over a limit is not thereby a sender of pings: what follows on its connection is read at once.
func TestTheBodiesOfRefusedCallsNeedNoTurn(t *testing.T) {
	for limit, reach := range map[string]func(*bearer){
		"rate":            func(b *bearer) { b.rate = rate.NewLimiter(0, 0) },
		"calls in flight": func(b *bearer) { b.calls.Add(int64(b.InFlight)) },
	} {
		t.Run(limit, func(t *testing.T) {
			g := newTestGrid(t)
			gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
			b, err := gateway.bearers.check("Bearer "+secret, time.Now())
			if err != nil {
				t.Fatal(err)
			}
			gateway.bearers.mu.Lock()
			reach(b)
			gateway.bearers.mu.Unlock()
			b.turn <- struct{}{} // and no other ever comes
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
			defer transport.CloseIdleConnections()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for range 16 {
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, gateway.url+"/v1/call/s/add", strings.NewReader(strings.Repeat("x", 4*maxCredit)))
				request.Header.Set("Authorization", "Bearer "+secret)
				response, err := transport.RoundTrip(request)
				if err != nil {
					t.Fatal(err)
				}
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
				want(t, response.Status, "429 Too Many Requests")
			}
		})
	}
}

// H914. A proxy puts all its clients' requests on one connection.
func TestARefusedUploadHoldsUpNoOtherRequestOnItsConnection(t *testing.T) {
	g := newTestGrid(t)
	gateway, sound := g.open(0, Config{}), g.token(token.Claims{Role: token.Call})
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	post := func(path, secret string, bytes int) string {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, gateway.url+path, strings.NewReader(strings.Repeat("x", bytes)))
		request.Header.Set("Authorization", "Bearer "+secret)
		response, err := transport.RoundTrip(request)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		io.Copy(io.Discard, response.Body)
		return response.Status[:3]
	}
	want(t, post("/v1/call/s/add", sound, 0), "200")
	b, _ := gateway.bearers.check("Bearer "+sound, time.Now())
	b.turn <- struct{}{} // and no other ever comes
	expired := g.token(token.Claims{Role: token.Call, Expires: time.Now().Add(-time.Minute)})
	for range 4 {
		want(t, post("/v1/call/s/add", expired, 4*maxCredit), "401")
		want(t, post("/meridian.v1.Grid/Call", expired, 4*maxCredit), "401")
		want(t, post("/v1/call/s/$import", sound, 4*maxCredit), "403")
		want(t, post("/v1/nothing", "", 4*maxCredit), "404")
		want(t, post("/v1/call/s/add", sound, 3<<20), "413")
		want(t, post("/v1/call/s/add", sound, 0), "200")
	}
}
