package gateway

import (
	"bufio"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/testing/knownbug"
)

// The limiter stands for the calls that are ahead of this one.
func TestACallIsNotHeldForItsTokensRateUntilItHasExpired(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "P1529", `is still held`) {
		return
	}
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call, Rate: 1})
	b, _ := gateway.bearers.check("Bearer "+secret, time.Now())
	b.rate = rate.NewLimiter(rate.Every(time.Hour), 1)
	b.rate.Allow()
	conn := gateway.upgrade(secret)
	defer conn.Close()
	var batch pipeline.Batch
	expires := time.Now().Add(2 * time.Second)
	stamp := uint64(expires.Add(-grid.OutcomeTTL).UnixMilli())
	batch.AddCall(&pipeline.Call{Tag: 1, Address: []byte("s"), Method: []byte("add"), Session: []byte("x"), Number: 1, FirstSent: stamp, Timeout: 5000})
	batch.Flush(conn)
	defer time.AfterFunc(time.Until(expires), func() { conn.Close() }).Stop()
	for in := bufio.NewReader(conn); ; {
		if frame, err := pipeline.ReadFrame(in); err != nil {
			t.Fatalf("the call is still held, and has expired: %v", err)
		} else if len(frame) > 0 { // the others are heartbeats
			return
		}
	}
}
