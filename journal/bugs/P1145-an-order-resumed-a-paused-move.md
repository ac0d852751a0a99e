# P1145: a drain resumed a staged move that was paused

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**The cause.** Any order that finished a staged move also resumed it, even the autopilot's.

**The fix.** Only `resume` ends a pause. So a drain now waits for such a move, as it does for any paused one.

**The test.** `TestAnOrderThatFinishesAStagedMoveLeavesItPaused`, in `registry`.
