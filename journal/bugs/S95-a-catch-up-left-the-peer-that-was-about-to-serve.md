# S95: a catch-up left the peer that was about to serve it

**How it showed.** `TestACommitThatOnlyReplicasWithoutAStateKnowIsShared` failed: a call waited 5.7 s, where 5 are allowed. With other seeds it waited 1, 3 or over 5 s, the last in 6 of 30.

**The cause.** Three replicas of 7 have no state, and the leader dies, so the last entry can't be [witnessed](L32-a-diverged-replica-is-believed.md). A peer that is asked for its state waits 2 s for witnesses, and then runs its log again up to
the last entry that has them. For the 20 ms in which it had no machine it answered `busy`. The catch-up then turned to the next peer, which began its own 2 s. Also, the 3 s that a peer is given included the second in which only a shared image was asked for.

**The fix.** A replica that is about to run its log again answers `soon`, and a peer's time begins when it is asked for a checkpoint of its own.

**The test.** The same story, with the same limit, now with 29 more seeds. With only the first half of the fix two of them fail.

**What it costs.** A catch-up stays up to a second longer with the first peer that can't write a checkpoint. No format changes.

**Attacked.** Without the fix 6 of the story's 30 seeds fail, the first among them. Beyond that it was only read, and nothing was found.

**Attacked again.** In 90 random stories of 3, 5 and 7, a whole minority came back behind the log, and up to a minority of the rest was lost within 0.2 s. Others were slow, or opened again. Every group answered: the longest wait was 5.8 s.

**Found by** a developer, in the way that is told above.
