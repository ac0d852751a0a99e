# P47: `restart` said that retired nodes were ready again

**How it showed.** After two of four groups had been retired, `restart` printed "Node 3/0 is ready again" for each of their replicas, and `up` said "4 groups". Those replicas had refused to start.

**The cause.** A wait for a local grid takes a retired node for a ready one, so that it doesn't wait for ever.

**The fix.** `restart` leaves out the groups that any node knows to be retired, and refuses a node of one that is named. `up` doesn't count them.

**The test.** `TestRetiredNodesAreNotReportedAsRestarted`, in `internal/testing/e2e`.

**What it costs.** Nothing.

**Found by** a developer, in the way that is told above.
