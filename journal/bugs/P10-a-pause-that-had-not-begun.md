# P10: a paused leader's group answered in 9 ms, and CI failed

**How it showed.** On a busy machine `TestAPausedLeaderIsNamed` failed now and then: the call that it made after pausing the leader was answered in 7 to 16 ms,
where an election takes 300.

**The cause.** The leader was not paused yet. `Node.Pause` sent SIGSTOP and returned. That signal wakes one thread, which stops the others once it gets a core,
and meanwhile they served the whole call. Every fault test that pauses a node had the same gap.

**The fix.** `Pause` waits until each thread of the process has stopped. The test is unchanged.

**The tests.** `localgrid`: `TestAPausedNodeHasStoppedWhenPauseReturns`, which fails without the fix even on a quiet machine. On two cores that were shared with busy loops,
`TestAPausedLeaderIsNamed` failed in 4 runs of 39 before, and in none of 39 after.

**What it costs.** Nothing in the product.

**Attacked.** Its test fails without the wait.

**Found by** the independent reviews of `f65167d`.
