# S15: a group that was down made its callers' other calls fail

**How it showed.** Thirteen services made small calls to a group that was down, until they were refused. A call within the healthy group then had no room either.

**The cause.** A small call takes 10 bytes of its stream and 256 of the pool of records, so the pool filled long before the stream's bound was reached.

**The fix.** Once a second, if a sixteenth of the pool is used, the host adds up the calls to groups that acknowledge nothing. They count against further calls to such groups, and are left out
when any other record is judged.

**The test.** `TestSmallCallsToAGroupThatIsDownDoNotStopTheirCallersOtherCalls`.

**What it costs.** The records may take twice as much memory while a group is down. For the first 2 s of an outage such calls still count against everything. `savedFormat` and `entryFormat` change.

**Attacked.** It held, and replicas agreed on the stranded calls in the test of twins ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)). Its test passed even if they were left in the
pool, and now checks that too. It did not hold across a move: [S261](S261-stranded-calls-after-a-move.md).

**Found by** the independent reviews of `f65167d`.
