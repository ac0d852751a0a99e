# S103: the lead went to and fro for CPU time

**How it showed.** Wide seed 7200173. A group committed nothing for three seconds in every five, for as long as two links were cut, and its moves hardly got on.

**The cause.** Its leader's machine was [denied CPU time](../stolen-time.md), so it handed over to a follower whose machine was not. That one reached only a bare majority, of which one had a full disk. So it committed nothing and gave
the lead back, and it all began again.

**The fix** (`gaveBack`). A replica that has handed over for this reason, and leads again, doesn't ask the same follower for 30 times `LeastTenure`, which is a minute. Each try still costs those three seconds.

**The test.** `TestALeaderThatIsDeniedCPUTimeDoesNotKeepHandingOverToOneThatCommitsNothing` (`sim`).

**What it costs.** A leader may stay on a slow machine for a minute longer. No format changes.

**Attacked.** The story fails without the fix, and passes with 20 other seeds. Beyond that the fix was only read, and nothing was found.

**Found by** a developer, in the way that is told above.
