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
