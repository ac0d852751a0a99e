# S90: a laggard with little space waited for witnesses that had forgotten

**How it showed.** In a story written against [L32's fix](L32-a-diverged-replica-is-believed.md). A replica is far behind, and its disk is down to its reserve. It took some of the log, and then no more, for good.
With another replica of three dead, the group answered nothing until the disk was given space. Before that fix it caught up.

**The cause.** Below half of the reserve, the log takes entries only after a checkpoint, and a checkpoint is written only once it is witnessed. Peers can't say so of an entry that is over 4,096 back, or older than
the checkpoint from which they restarted. The next entries would say so, and those were the ones refused.

**The fix.** While a follower's checkpoint has waited for a whole tick, and it has applied all of its log, the backlog keeps no entry out (`awaitedBacklog`). The space that a checkpoint must leave still does.

**The test.** `TestALaggardWithLittleSpaceCatchesUpWithPeersThatHaveForgottenItsTraces` (`sim`).

**What it costs.** Such a log can be longer by one window of appends, and each of its checkpoints can wait for a few ticks. No format changes.

**Attacked.** The story fails without the fix. With 20 other seeds, 4 still got no answer in one of its cases. In the two that were looked into the laggard had caught up: that is [S115](S115-spare-files-of-the-log-keep-calls-out.md).

**Found by** a developer who was trying to break another's fix.
