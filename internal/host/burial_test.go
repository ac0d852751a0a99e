package host

import (
	"fmt"
	"testing"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
)

func TestADeletedServiceKeepsItsOutcomesWithoutScanningThoseThatHaveEnded(t *testing.T) {
	const calls = 3000
	g := newBench(t)
	g.calls(calls, func(i uint64, c *grid.ClientCall) {
		inOneSession(i, c)
		c.Body = make([]byte, 2000)
	})
	g.drain(nil)
	g.checkpoint()
	for number := uint64(calls + 1); number <= calls+5; number++ {
		g.calls(1, func(_ uint64, c *grid.ClientCall) { c.Number, c.Received, c.Body = number, calls, []byte("x") })
		g.drain(nil)
	}
	g.restart()
	before := g.store.ScanSteps()
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
	g.drain(nil)
	g.atMost("steps of scans", int(g.store.ScanSteps()-before), 100)
	g.answers = nil
	g.expect(g.client(calls+5, g.now, "set"), fmt.Sprint(calls+5, " replied x"))
}
