# S2200: one wiped follower stopped its whole group

No answer was wrong.

**Found by** a model that tested faults during moves and had written none of the code. With 500 staged services and flushes of 30 ms, a bystander waited 11 to 20 s when one follower came back with an empty disk.

**The cause** had two parts. A catch-up asks all followers for a checkpoint of one entry, and a follower that was still writing another applied nothing until that had ended. So no majority verified an entry. And
a checkpoint has a table for each staged or moving service, which it flushed one after another.

**The fix.** A follower that is writing a checkpoint takes no part in the shared image, and sends the receiver on to the others (`cutImage` in `replica/checkpoint.go`). A checkpoint's tables are flushed 32 at a time,
and the copies that it erases share one flush of the folder.

A backup's cut had a wait of the same kind. It names no more followers than a whole group can do without, so it stopped a group only while others were down. A follower now gives such a cut up after 250 ms if its
leader asks for a hash that it has yet to reach, and the backup makes another cut.

To cut a second checkpoint while the first is written would need neither rule. It was not built: the cache would hold three generations of unwritten records, where its budget is for two.

**What it costs.** A catch-up has fewer senders to turn to. If all followers are writing, it waits 1 s and then takes one peer's own checkpoint. A group with no replica to spare, whose checkpoints are slow and never
pause, may fail a backup where it used to stop its calls.

**The tests.** `sim`: `TestNoFollowerStopsApplyingForAPeersCatchUp` and `TestAFollowerThatItsGroupNeedsGivesUpABackupsCut`. `store`: `TestACheckpointsTablesAreFlushedTogether`.
