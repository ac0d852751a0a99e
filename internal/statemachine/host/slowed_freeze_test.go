package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// S1921. Each write is a batch, and the stream takes only one of those at a time.
func TestASlowedServiceIsFrozenThoughItsLastWritesFillBatches(t *testing.T) {
	g := newBench(t)
	lower(t, &defaults.Move.BatchBytes, 2)
	lower(t, &defaults.Move.WindowBytes, 8)
	g.farIsUp = true
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: 1, Service: uint32(a), Destination: 1}}}).Encode())
	g.host.rows[a].service.usage.calls = 1 // as a tenant's service has, so that it writes two records
	g.ready(a, control.Ready_NEAR)
	g.ready(a, control.Ready_VERIFIED)
	g.observations = &control.Observations{Reachable: []uint32{1, uint32(grid.Registry)}, MayFreeze: true}
	g.client(1, g.now, "set")
	for range 200 {
		g.wait(time.Millisecond)
	}
	g.expect(g.host.rows[a].service.frozen(), "true")
}
