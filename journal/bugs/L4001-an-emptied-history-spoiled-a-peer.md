# L4001: one follower's emptied history gave another a wrong state

**Found by** a model that tested deltas on real processes, and had written none of the code.

**How it showed.** A follower restarted with the files of its history cut to nothing. Another took its delta, lacked a confirmed `open`, and told a quarter of the queries that the address was unknown. No log had an error.

**The cause.** An empty file says that nothing has changed. The table had no total, so nothing contradicted it.

**The fix.** [Every space has a total](../a-total-for-every-space.md). A history only says what to send first: the table now doesn't add up, and is sent again whole.
The files' sizes were not put in their names, since that would catch only this one damage. An emptied increment misleads a move's copy in the same way, and the copy's digest catches that.

**The tests.** `store`: `TestAnEmptiedHistoryLeavesNoSpaceStale`, `TestNoCatchUpTakesAnySpaceThatThePeersDiskHasWrong`. `sim`: `TestAnEmptiedHistorySpoilsNoPeersTable`, and the seeds that seek deltas now empty histories.
