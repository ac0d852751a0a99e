package gateway

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"meridian/client"
	"meridian/internal/identity/token"
)

// P1529. The limiter lets ten calls pass, and then stands for other pipelines that have all of the rate.
func TestCallsBeyondTheirTokensRateWaitInTheGoClient(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call, Rate: 1})
	b, _ := gateway.bearers.check("Bearer "+secret, time.Now())
	b.rate = rate.NewLimiter(rate.Inf, 1)
	c, err := client.New(client.Config{Gateways: []string{gateway.url}, Token: secret, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for range 10 { // each needs the answer to a ping
		if _, err := c.Call(t.Context(), "s", "add", nil); err != nil {
			t.Fatal(err)
		}
	}
	b.rate.SetLimit(rate.Every(time.Hour))
	for range 10 {
		c.NewSession().Go("s", "add", nil, func(client.Reply, error) {})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if _, err := c.Call(ctx, "s", "add", nil); !errors.Is(err, client.ErrRefused) {
		t.Errorf("the call was stamped and sent, to grow old at the gateway: %v", err)
	}
}
