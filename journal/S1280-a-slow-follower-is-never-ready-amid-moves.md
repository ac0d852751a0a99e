# S1280: a follower whose copies are slow was never ready while moves kept arriving

No answer was wrong, and the group served. But it had a replica less to spare until the moves stopped.

**Found by** a model that [took an allowance out of the seeds](strict-checks.md), and had written none of the code.

**How it showed.** In wide seed 58000260, at `6696d0ab`, two followers of five were never ready at once in a minute. Wide seeds 310019 and 310179 failed so at `af76898f`. Those two were traced.

**The cause.** A move [doesn't wait](leaving-replicas-behind.md) for a replica that its group can spare, and a replica isn't ready while it waits at a takeover. The wait for [stragglers](S531-a-replica-left-behind-lost-ground.md) had three gaps:

1. Only entries counted as progress. In 310179 a follower read its copies back for 6 s, and seemed to stand still. Moves passed it meanwhile.
2. The wait ended as soon as the replica had passed the old takeovers. So the moves that had waited went on without it, half a second later, and it was behind again.
3. A replica that was not yet admitted, or was known to be slow, was never waited for. In 310019 one missed a copy, fetched a state, and then went from takeover to takeover.

**The fix** (`replica/stragglers.go`). Bytes that are fetched or read back count as progress. A straggler stays one for a minute after it has caught up. Any live replica with a state and disk space can be one.
This only delays what a leader could already log, so the model is unchanged.

In the test, with a move each second, all replicas are now ready for 58 s of a minute. Before, it was 13% of the time.

**What failed.** Counting fetched bytes alone gave 15%, because of the second gap.

**What it costs.** A slow follower sets the pace of moves to its group, by up to 10 s each, once one of them has left it behind for 1.25 s. Their mirrors last that much longer.
One that gets no byte can cost a move 5 s. A single move is as fast as before. A new leader has to find the straggler again.

**What is left.** A follower for which 10 s are too few: [S1590](S1590-a-follower-cannot-carry-the-moves.md).

**The tests.** `sim`: `TestAFollowerWhoseCopiesTakeManySecondsBecomesReadyAmidMoves` and the two `TestASlowCopier…`, with the tag `slow`. `replica`: `TestAStragglerIsWaitedForWhileItGetsOnAndForAMinuteAfterItHasCaughtUp`.
