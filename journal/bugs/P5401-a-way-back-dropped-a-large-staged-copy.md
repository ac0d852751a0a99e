# P5401: `move --back` dropped a large staged copy as tiny

**Found by** a model that tested the fixes of moves on real processes, and had written none of the code.

**How it showed.** 33 tiny services moved. One grew to 150 MiB, and was staged on its first group. `move --back` dropped that copy, and made another.

**The cause.** A way back takes its sizes from the old moves, and the fix of [P4318](P4318-finishing-many-staged-moves-was-slow.md) trusted them.

**The fix.** A way back names no size for a service that is staged there, so it drops no such copy. One that has many tiny copies is therefore slow again: see [P5404](P5404-an-unmeasured-order-keeps-tiny-copies.md).

**The test.** `TestAWayBackDropsNoCopyForAnOldSize`, in `registry`.
