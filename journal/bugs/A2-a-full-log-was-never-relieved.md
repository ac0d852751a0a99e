# A2: a group that wrote too much was never relieved

**Found by** a model that tried other systems' public bug reports on release 4810e2f4, and had written none of the code.

**How it showed.** With flushes of 60 ms, a third of the calls failed at 5% CPU, and `rebalance` found no hot group.

**The cause.** Load was only the time spent applying entries.

**The fix.** The log's bandwidth is a resource like CPU time. The leader measures its capacity, and the host each service's part of its use. See [one planner](../one-planner.md).

**The tests.** `TestAGroupWhoseLogIsFullIsRelieved`, in `balance`, and `TestTheAutopilotRelievesAGroupWhoseLogIsFull`, in `sim`.
