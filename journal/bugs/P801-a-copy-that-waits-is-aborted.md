# P801 and P901: a copy that is made to wait is aborted

**Found by** models that tested moves and the core, and had written none of the code.

**How it showed.** With `copy_bytes_per_second` set, a move was aborted after 30 s while a copy from another group used the rate (P801). So was a move with a very low `--rate` (P901).
The script of the second was lost. In the simulation it showed when one value took over 30 s at that rate, since a page holds at least one.

**The cause.** The leader guessed that a copy was only waiting from whether another from the same source got on. But rates and places are shared by all sources, and a copy can wait for its own rate.

**The fix.** The replica that holds a copy back says so in its status. The leader reports a move as alive if only such replicas keep it from a majority. A copy that all its senders have refused doesn't count, so a dead source still ends its moves.

The old guess stays beside that: it covers copies that wait at their source, which no receiver can see.

**What it costs.** At first, a move whose source died while it waited was aborted late: [P1013](P1013-a-paced-move-outlives-its-source.md).

**The test.** `TestACopyThatWaitsBehindOneFromAnotherGroupIsNotAborted` and `TestAMoveIsNotAbortedWhileItsRatePaysForALargeValue` in `sim`.
