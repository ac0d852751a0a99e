# L4014: one follower's delta filled two disks, and calls were rejected

**Found by** a model that tested deltas on real processes, and had written none of the code.

**How it showed.** A group of 3 kept 400 MiB on disks of 1,280 MiB, and rewrote 12 MiB a second. A follower returned after 35 s, and fetched all 400 MiB beside its old state. Over 500 calls were rejected for full disks.

**The cause.** A delta was judged only by the time that it would save. Its tables could take the room that services need to grow, and its sender's pinned checkpoint stopped that one's compactions. Those two were a majority.

**The fix.** A follower says in its ask how much room it has: half of what it can spare before its disk is low, since a compaction needs as much again. A peer offers no more than that, by the size of its history.
The estimate leaves out what is sent whole, so the receiver also ends a delta that outgrows its room, and the sender ends one once its own disk is low. A disk is low one reserve before any call is rejected.

**What it costs.** On tight disks a follower replays its log, or fetches a whole state, where a delta might just have fitted. A history can be three times the size of its delta.

**What it leaves.** The sender of a *whole* state still keeps its checkpoint however low its disk gets, and one run on disks of 1,200 MiB had rejects from that. That receiver has no replay to turn to, so ending its fetch could leave it without a state for good.

**The tests.** `sim`: `TestADeltaEndsBeforeEitherDiskIsLow`. `catchup`: `TestChangesAreOfferedOnlyToAPeerThatHasRoomForThem`.
