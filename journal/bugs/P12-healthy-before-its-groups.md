# P12: a new grid was called healthy before its groups were

**How it showed.** A test waited for `status --check` on a grid that had just been provisioned, killed one replica of three, and found that the
group had never had a leader. It happened in a few of 90 starts on a busy machine.

**The cause.** The registry starts empty, and the gateways tell it of the first groups. In between, `status` showed the registry alone.

**The fix.** A gateway also shows the groups of its topology that the registry doesn't list yet. Then 90 of 90 starts passed.

**The test.** `TestANewGridIsNotHealthyBeforeItsGroupsAre`, in `internal/testing/e2e`.

**What it costs.** Nothing.

**Attacked.** Its test fails without the fix. Groups of the topology that have been retired are not shown again, also after a restart of the grid.
On a provisioned grid, the gateways, the registry and the groups' replicas were started one after another, and one was restarted before its group had formed. `status --check` failed until the last had come.
A group that is added later could join before it ran: [P46](P46-a-group-joined-before-it-ran.md).

**Found by** a developer, in the way that is told above.
