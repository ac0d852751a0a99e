# S58: tables piled up on a full disk, until the replica ran out of files

**How it showed.** In the check from outside (seed 93004, `full-retried`), three minutes of retried 1 MiB writes on nearly full disks left a leader's store with 4,275 tables, where its peers had under 80.
It failed with `too many open files`, at a limit of 20,000, and did so again at every reopening. After a power cut its group waited for it. Nothing was lost. A second run had 2,409 tables after 100 s, on a leader that had just been
rebuilt from a peer, and had 200 MiB free beside its reserve.

**The cause.** Once one compaction had been refused space, *all* waited until there was enough for that one, which may be as large as the store. Small checkpoints went on, and each of those adds a table that overlaps the others.
An iterator holds all of them. Ten checkpoints a second are as meant: a low disk asks for one at each 16th of a reserve of log, and rejected calls pass through the log too.

**The fix** ([`store/space.go`](../../internal/storage/store/space.go)), in the order in which a growing pile meets it:

| tables at level 0 | |
|---|---|
| more than at the last refusal | Pebble may pick again. One whose inputs would not fit is refused before it writes anything |
| 128 | A compaction ranks as a checkpoint does. One that is refused is reported as failed, not as cancelled. Pebble then leaves its lower tables alone for 30 s, and merges the newest with each other |
| 3,072, if not even those fit | The replica gives the credit of a disk that is all but full. So it doesn't lead, and a majority of such replicas refuses calls, but still deletes and moves services |
| 4,096 | A checkpoint is refused unless it drops a service, as on a disk with no space at all. A minority then erases its states |

Pebble's file cache also has room for about 16,000 now (`maxOpenTables`), and not 990, so iterators share one file for each table. A copy of the failed store, read by six iterators, had 8,521 files open at most.

**A wrong guess.** Pebble at first never merged the newest tables. It takes only those that are older than its memtable, and this store never writes one. So the empty memtable is flushed while tables pile up.

**Status was right.** In the first run `status` never said that two replicas with under 1 MiB free "can't keep up", and the check called that dishonest. In the second the cause could be seen. The leader that didn't compact
made a majority refuse growth early, so the state still fitted in the two replicas' reserves. They did keep up, and status said that they had too little for services to grow.

**The tests.** `store`: `TestACompactionThatIsTooLargeDoesNotKeepOutTheOthers`, `TestTablesDoNotPileUpWhileCompactionsWaitForSpace`, `TestTablesDoNotPileUpWhileAnImageIsPinned`,
`TestTheNewestTablesAreMergedThoughTheLevelBelowIsTooLarge`, `TestThePileHasABoundThoughNoCompactionFits`, `TestOverlappingTablesAreNotOpenedAnewByEachIterator`. `replica`: `TestAGroupWhoseTablesHavePiledUpRefusesCallsFirst`.

**What it costs.** A majority on which not even the newest tables can be merged refuses calls after 3,072 checkpoints, which is 14 hours of light reads, where it used to fail after 10,000 or more. Tables that were set aside stay uncompacted
for up to 30 s after space is back. A store of over 990 tables keeps a file open for each, up to about 16,000. No format changes.

**Attacked.** It held. In 60 drawn runs under the race detector, space came and went beside values too large to compact, while another goroutine retried compactions. In 55 a checkpoint was refused.
Each was written within a second of space coming back, and no store was left piled or with its slot kept.

**Found by** whoever ran the check from outside, who had written none of the code.
