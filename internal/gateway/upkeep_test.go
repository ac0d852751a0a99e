package gateway

import (
	"bufio"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/identity/token"
	"meridian/internal/protocol/pipeline"
)

// P1941.
func TestAPipelinesAcknowledgementTakesNoneOfTheRateForCalls(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	gateway, secret := g.open(0, Config{}), g.token(token.Claims{Role: token.Call, Rate: 1})
	b, _ := gateway.bearers.check("Bearer "+secret, time.Now())
	b.rate, b.upkeep = rate.NewLimiter(rate.Every(time.Hour), 1), rate.NewLimiter(rate.Every(time.Hour), 1)
	conn := gateway.upgrade(secret)
	var batch pipeline.Batch
	batch.AddCall(&pipeline.Call{Tag: 1, Address: []byte("s"), Session: []byte("x"), Number: 1, Received: 1, Timeout: 1000})
	batch.Flush(conn)
	for in := bufio.NewReader(conn); ; {
		if frame, err := pipeline.ReadFrame(in); err != nil {
			t.Fatal(err)
		} else if len(frame) > 0 { // the others are heartbeats
			break
		}
	}
	if !b.rate.Allow() || b.upkeep.Allow() {
		t.Error("it was not charged to the acknowledgements' rate alone")
	}
}
