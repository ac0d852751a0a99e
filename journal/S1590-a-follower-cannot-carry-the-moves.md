# S1590: a follower that can't copy as fast as services arrive is not ready until the moves end

**Open.** No answer is wrong, and the group serves. But it has a replica less to spare meanwhile.

**Found by** the model that fixed [S1280](S1280-a-slow-follower-is-never-ready-amid-moves.md), in attacking that fix. It is what remains of that bug.

**The cause.** Each move waits 10 s at most for such a follower. Moves wait side by side, so until the registry's room for them is full, that delays them and doesn't thin them out.
In the test a follower has a tenth of its CPU time, and makes about 0.4 copies a second while one arrives each second. It is never ready in a minute.

| option, none of them built | |
|---|---|
| Wait for as long as the follower makes progress | One sick machine could hold up a drain, or the relief of an overloaded group, for hours, with all mirrors running. |
| Begin the 10 s again whenever it finishes a copy | It would mend many small moves. But a real grid already copies only 32 MiB of those at once, and it does nothing for large ones. |

**The test.** `sim`: `TestAFollowerThatCannotCarryTheMovesBecomesReadyAmidThem`, with the tag `slow`, is expected to fail.
