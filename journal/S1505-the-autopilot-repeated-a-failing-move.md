# S1505: the autopilot ordered the same failing move again and again

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** The links between a hot group and the coolest one were cut. The same move was aborted three times in 100 s, while a third group was idle.

**The cause.** A plan knew nothing of moves that had failed.

**The fix.** For 10 minutes after a move to a group has stalled, the autopilot uses that group only if it has no plan without it.

**The cost.** A gateway keeps that in memory, so after its restart one more move may stall.

**The test.** `TestADestinationWhoseMovesStallIsChosenLast`, in `admin`.
