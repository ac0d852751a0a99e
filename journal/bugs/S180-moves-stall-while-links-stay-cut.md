# S180: a leader that hears too few verified copies has a move aborted

**How it showed.** In a [wide seed](../wide-seeds.md) that was aimed at [S176](S176-a-leader-hears-too-few-roomy-disks.md). In a group of five, a majority had a move's copy. Then one came to lead that had lost its links to two followers,
and one of the others couldn't reach the source. The move was aborted after 30 s. Nothing is lost.

**The cause.** [S140](S140-a-leader-hears-too-few-copiers.md)'s rule looks only at copies that a majority has yet to fetch, and not at those that it has yet to verify.

**The fix.** `reportCopies` also takes a check for stalled that the leader has passed, and that no replica is getting on with.

**What it costs.** As for S140: if the replicas that it doesn't hear are dead, the lead is handed over in vain every 6 s. No format changes.

**The test.** `TestALeaderThatHearsTooFewVerifiersGivesWay`, in `internal/testing/sim`, which fails without the fix.

**Two more of those 300 seeds failed**, and have no test. They don't replay with `meridian sim`, since the trials had been changed.

- A move had been committed, and had not ended a minute later. One replica of its destination had a full disk, and was chasing the group. The seed passes if no such replica is waited for. `ChaseGrace` bounds that wait, at 3 minutes.
- A move was aborted after 30 s of copying, in a group of five with two impaired replicas, whose lead was handed over twice meanwhile. The cause was not found.

**Found by** a developer, in the way that is told above.
