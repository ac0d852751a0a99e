# S1661: a committed move to a dead group stopped the autopilot

**Found by** a model, by reading.

**How it showed.** In a test of `registry`, the destination of one of the autopilot's moves went down just after the commit. The autopilot's next order, for two other groups, was refused as too soon.

**The cause.** The autopilot gives no order while its last one runs, and no timeout ends a move that is committed. [S1422](S1422-a-paused-move-stopped-the-autopilot.md) was the same for a paused one.

**The fix** ([`registry/autopilot.go`](../../internal/statemachine/registry/autopilot.go)). It doesn't wait for a committed move that has stalled, which takes 12 s.

**The cost.** If that destination is only slow, the next plan may see its load before that has settled.

**The test.** `TestAMoveThatIsCommittedToADeadGroupDoesNotHoldUpTheAutopilot`, in `registry`.
