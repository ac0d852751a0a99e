# S1801: staged copies used up their source's inodes, and the group stopped

Nothing was seen to be lost.

**How it showed.** 3,000 empty services were staged beside one that wrote. After two minutes the source's disks, of 3 GiB, had used all 196,608 inodes. Its replicas stopped, and neither a cancel nor a restart helped.

**The cause.** Each checkpoint left a file for every tracked space, even an unchanged one, and each staged space kept up to 1,024. One checkpoint took more inodes than the reserve has, so the disk was never seen to be low.
Failing to make such a file then failed the store.

**The fix** ([`increment.go`](../../internal/storage/store/increment.go)).

- An empty increment takes in the empty one before it, so an idle service has one file. To make none would lose, at a restart, the proof that nothing has changed.
- Once there is an increment for each 64 KiB of the disk, which is a quarter of ext4's usual inodes, each staged space keeps only an equal share of that number.
- If there is no room for an increment, all are forgotten, and the checkpoint goes on.

In one run of 270 s the same case then used at most 5,332 inodes, sampled every 10 s, and every call was answered.

**What it costs.** One more sync of a folder at a checkpoint, while a tracked space is idle. A copy whose changes are forgotten begins again. So thousands of staged services that all write, on a small disk, are copied more often.

**Not tried.** A checkpoint also needs a table for each tracked space that has changed. By reading, it would wait on a disk with fewer free inodes than that, though it has too many to count as low.

**Found by** a model that tested moves and had written none of the code, on real processes.

**The tests,** in `store`, fail without the fix: `TestASpaceThatDoesNotChangeKeepsOneIncrement`, `TestStagedSpacesKeepNoMoreIncrementsThanTheirDiskHasRoomFor` and `TestACheckpointLandsThoughItsIncrementsDoNotFit`.
