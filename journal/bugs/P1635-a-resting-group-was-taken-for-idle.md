# P1635: just after a move, a resting group was taken for idle

**Found by** a model that attacked these fixes and had written none of the code, on real processes.

**The cause.** [P1506's first fix](P1506-a-second-rebalance-overfilled.md) replaced every group's average by one second's reading.

**The fix.** Only a move's destination is read afresh, and that can only raise its load.

**The test.** `TestTheAutopilotAllowsForTheLatestMoves`, in `admin`.
