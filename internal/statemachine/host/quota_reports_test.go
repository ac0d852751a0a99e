package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// L800. A change of 700 bytes isn't worth a report to a grid of two groups, and is worth one to a grid of three.
func TestARestartChangesNoReportOfATenantsBytes(t *testing.T) {
	for _, c := range []struct {
		bytes int
		pause time.Duration
	}{{2700, time.Second}, {2700, 0}, {4000, 0}} {
		reported := func(restart bool) int64 {
			g := newBench(t)
			g.deployFor("acme", 10, 1)
			g.setQuota(&control.Quota{Bytes: 10_000})
			g.callAs(ann, 10, "set", string(make([]byte, 2000)))
			g.callAs(ann, 10, "set", string(make([]byte, c.bytes)))
			g.acknowledgeAll(grid.Registry)
			g.wait(c.pause)
			g.rows(&control.Row{Service: 11, Address: "third", Owner: 2, Epoch: 1})
			if restart {
				g.restart()
			}
			g.wait(time.Second)
			return g.host.rows[10].service.tenant.quota.reportedBytes
		}
		if restarted, other := reported(true), reported(false); restarted != other {
			t.Errorf("%+v: a replica that has restarted reports %d bytes, and another %d", c, restarted, other)
		}
	}
}
