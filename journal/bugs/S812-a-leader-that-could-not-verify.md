# S812: a leader that could commit, and not get its entries verified, never gave way

**How it showed.** In a group of five the leader lost its links to two followers, and a third one's store hung. Nothing was answered for a minute, though the fourth reached everybody. `status` counted the hung replica as ready.

**The cause.** No rule for a hand-over looked at the verified index. And a store counted as hung only at 256 entries behind, while a group that needs it stops at 15.

**The fix** (`replica/standstill.go`). If nothing has been verified for 6 s, the followers that have run the entries ask around. The leader gives way to one that reaches a replica which it doesn't.
The rule for [a stalled copy](S140-a-leader-hears-too-few-copiers.md) is now the same one. [S808](S808-a-follower-without-entries-was-ready.md) has the fix for readiness.

**What it costs.** A few small frames during such a standstill.

**The test.** `sim`: `TestALeaderWhoseEntriesAreNotVerifiedGivesWay`.

**Found by** a model that tested replication and had written none of the code.
