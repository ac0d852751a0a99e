# P1100: a refused `delete --export` dropped the service's staged copy

**Found by** a model that tested the core and had written none of the code, on real processes.

**The cause.** The registry dropped the copy before the owner had compared the service with its export.

**The fix.** The owner compares first. If only a staged copy is in the way, the registry drops that, and asks again. That costs one more round trip. A write just then still has the deletion refused, with the copy gone.

**The test.** `TestOnlyADeletionThatSucceedsDropsAStagedCopy`, in `e2e`.
