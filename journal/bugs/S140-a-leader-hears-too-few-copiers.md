# S140: a leader that heard too few copiers had every move to its group aborted

**How it showed.** [Wide seeds](../wide-seeds.md) had met it, and been given an excuse for it. In a group of five, the leader has lost its links to two followers, and one of the other two can't reach the source.
Only two replicas have cut links, and four have the copy. Yet each move to that group was aborted after 30 s, for as long as the links were cut. Nothing was lost.

**The cause.** The leader counts only the copies of the replicas that it hears. It could commit, and reach every other group, so no rule had it give way.

**The fix** (`replica/standstill.go`). A leader gives way if it has a copy itself, the majority's have not got on for 6 s, and it doesn't hear all replicas. It picks any follower that has the copy too.

**The tests.** `sim`: `TestALeaderThatHearsTooFewCopiersGivesWay`, which fails without the fix, and `TestAMoveThatNoLeaderHasCopiersForIsAborted`. The excuse has gone, and the wide seeds catch the mutant `lead-on-with-too-few-copiers`.

**What it costs.** If the replicas that it doesn't hear are dead, the lead is handed over in vain every 6 s, until the move is aborted. No format changes.

**Attacked.** With the registry out of reach nobody aborts the move, so the lead goes round for as long as that lasts: up to 17 times in 2 minutes, in groups of 5 and 7. The group's calls waited 12 ms at most,
and 0.6 s where the other copier was cut off from the rest.

**Mended since (K78).** The followers first ask around, and the leader gives way only to one that reaches a replica which it doesn't. So dead replicas cause no hand-over. `sim`: `TestTheLeadDoesNotGoRoundForTheSakeOfDeadReplicas`.

**Found by** a developer, in the way that is told above.
