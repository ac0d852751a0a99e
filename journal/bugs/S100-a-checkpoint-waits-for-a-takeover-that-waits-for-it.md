# S100: a checkpoint waited for a takeover that waited for it

**How it showed.** A group with 5/8 of its reserve left took a service over, and a large call shared that entry. The group made no entry again, so it answered no read and deleted nothing, until it was given space.

**The cause.** Three waits in a circle. A checkpoint that has no room for a [duplicate](S8-waiting-replicas-stop-their-group.md) waits until the takeover is stable. That takes a later entry which says that it is
[witnessed](L32-a-diverged-replica-is-believed.md). And below half of the reserve, entries wait for the checkpoint. The fix of [S55](S55-a-full-log-waits-for-a-later-entry.md) covers only a checkpoint that has been written.
By reading, a cache that is too full to apply that entry closes the same circle.

**The fix** (`keepFinals`). If that entry has not been applied, the replica is in one of those two states, and no peer has come for the copy in 15 s, the checkpoint is written without a duplicate.

**The test.** `TestAFullGroupGoesOnAfterATakeoverInALargeLastEntry` (`sim`).

**What it costs.** Such a group stands still for 15 s. A peer that comes for the copy later needs the source, unless the takeover has become stable. No format changes.

**Attacked.** The story fails without the fix, and passes with 20 other seeds. Beyond that the fix was only read, and nothing was found.

**Found by** a developer, in the way that is told above.
