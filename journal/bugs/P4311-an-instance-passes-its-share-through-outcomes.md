# P4311: an instance passed its share through outcomes

**Found by** a model that tested queries, events and classes on real processes, and had written none of the code.

**How it showed.** Each outcome's handler made 200 calls. The instance came to hold 4,561, where its bound was 2,000, and its idle neighbours got `ErrNoRoom`.

**The cause.** An outcome's handler was exempt from its instance's bound, for any number of calls and timers.

**The fix.** Only its first call is, which takes the place of the one that has ended. The rest have a higher bound, below the partition's: 3,201 calls in the same trial. With no higher bound, a full instance's outcomes that make two calls would all fail. This changes an entry's effect, in format 28.

**Tested by** `TestAChainOfOutcomesLeavesRoomForOtherInstances` in `host`.
