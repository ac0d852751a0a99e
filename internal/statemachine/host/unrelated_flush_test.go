package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
)

// Call 1 was lost with a dead group. Group 3 has never had either end, and is down.
func TestCallsBehindALostOneDoNotWaitForAnUnrelatedGroup(t *testing.T) {
	if knownbug.Open(t, "S1504", `got \[\], want \[a:2\]`) {
		return
	}
	g := newBench(t)
	g.stream(1, inquiry(1), call(a, 2, 1, "set"))
	for range 2 {
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Flush{Flush: &control.Flush{Groups: []uint32{0, 1, 3}}}}).Encode())
		g.stream(1, (&control.Message{Kind: &control.Message_Flushed{Flushed: true}}).Encode())
		g.acknowledgeAll(1)
		g.acknowledgeAll(grid.Registry)
		g.drain(nil)
	}
	g.wait(time.Hour)
	g.expect(g.ran, "[a:2]")
}
