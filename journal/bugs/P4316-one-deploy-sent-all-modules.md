# P4316: one small deploy made a delta send all modules

**Found by** a model that tested deltas on real processes, and had written none of the code.

**How it showed.** A follower missed the deploy of a few KiB, and then fetched and wrote the group's 201 MiB of modules.

**The cause.** All modules share one space. It had no total, so a patch of it could not be checked, and it was sent whole.

**The fix.** [Every space has a total](../a-total-for-every-space.md), so every space is patched. The same follower now writes 6 MiB in all.

**The test.** `store`: `TestADeltaSendsOnlyTheNewKeyOfASpaceThatIsNoServices`.
