# P4315: an interrupted delta began anew

**Found by** a model that tested deltas on real processes, and had written none of the code.

**How it showed.** A follower was killed when it had fetched 320 MiB of 400. After its restart it dropped those and its old state, and fetched 708. When its sender was killed instead, it fetched all 420 again.

**The causes.** A delta's tables were deleted with the attempt. And a follower that couldn't run its log dropped its state if it didn't yet know its leader or its own size, as after every start, or if a delta took 73 s.

**The fix.** [The finished tables are kept](../resuming-a-delta.md), and the next attempt uses what is still right of them, with any peer and any checkpoint. The same follower now writes 116 MiB after its restart.
One that is stuck waits until it knows its leader and its size, and with half a delta it outlasts a cut link of 15 s. An attempt that gets further than the last doesn't count against its three.

**The tests.** `store`: those in `fetched_test.go`. `sim`: `TestAStuckFollowersDeltaResumes`.
