# P1145: a drain resumed a staged move that was paused

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**The cause.** Any order that finished a staged move also resumed it, even the autopilot's.

**The fix.** Only `resume` ends a pause. So a drain now waits for such a move, as it does for any paused one. That broke D83, and since [S4114](S4114-a-paused-staged-copy-hung-a-drain.md) a drain drops the copy.

**The test.** `TestAnOrderThatFinishesAStagedMoveLeavesItPaused`, in `registry`.
