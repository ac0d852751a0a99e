# S102: a replica had no room for a copy that its group needed

**How it showed.** Two replicas of five had only their reserves left, so they lacked a small copy, and one of the three holders was lost at the commit. The group answered nothing until it was given space. Before
[L32](L32-a-diverged-replica-is-believed.md) it went on.

**The cause.** A group now answers only while a majority can apply its entries. A waiting replica may not take a state until the takeover is stable, and the copy, which [S8](S8-waiting-replicas-stop-their-group.md) offers
in its place, could never use the reserve. A state may use half of it.

**The fix.** While a replica waits at a takeover that isn't stable, copies rank as a catch-up does. If even that is too little, the replica can't apply, and counts as one that has failed.

**The test.** `TestADestinationOutlivesAHolderThoughAMinorityIsFull` (`sim`).

**What it costs.** Such a replica may be left with half of its reserve. No format changes.

**Attacked.** The story fails without the fix, and passes with 20 other seeds. Beyond that the fix was only read, and nothing was found.

**Found by** a developer, in the way that is told above.
