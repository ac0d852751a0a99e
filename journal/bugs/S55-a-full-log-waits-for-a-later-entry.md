# S55: a full log waited for an entry that it wouldn't take

**How it showed.** `TestTwoFullGroupsTakeWhatEachHasForTheOther` failed once the fixes of L32 and S31 met. One large call to a group with about half of its reserve left is enough: the group then made no entry again,
so it answered no read and deleted nothing, until it was given space.

**The cause.** Below half of the reserve, entries wait while the log can't be cut, and it is cut only up to the stable index. Since [L32](L32-a-diverged-replica-is-believed.md) an index is stable only once a later entry says that it is witnessed.

**The fix.** While nothing but that word holds the stable index back, the log counts only from the replica's checkpoint (`awaitedBacklog`).

**The test.** `TestAFullGroupGoesOnAfterALargeLastEntry` (`sim`).

**What it costs.** A full group's log can be longer by one more eighth of the reserve. No format changes.

**Attacked.** Broken by a takeover in that last entry, and mended: [S100](S100-a-checkpoint-waits-for-a-takeover-that-waits-for-it.md).

**Attacked again.** In 90 random stories, groups of 3, 5 and 7 with little over half of their reserves took up to three large calls. After each the leader was stopped, killed, cut off or slowed, or the power was cut, and in some a minority was lost. All could then delete a service.

**Found by** a developer, in the way that is told above.
