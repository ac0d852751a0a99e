# S58: tables piled up on a full disk, until the replica ran out of files

**How it showed.** In the check from outside (seed 93004, `full-retried`), three minutes of retried 1 MiB writes on nearly full disks left a leader's store with 4,275 tables, where its peers had under 80.
It failed with `too many open files`, at a limit of 20,000, and did so again at every reopening. After a power cut its group waited for it. Nothing was lost.

**The cause.** Compactions wait for space while small checkpoints go on, and each of those adds a table that overlaps the others. An iterator holds all of them. Pebble's file cache had room for 990,
and every iterator opened anew those that had been pushed out. So the files ran out before a compaction could end.

**The fix, of a part** (`maxOpenTables`). The cache has room for about 16,000. So iterators share one file for each table, and a compaction opens one more, to read ahead.
A copy of the failed store, read by six iterators, still fails without this. With it, it had 8,521 files open at most, and was compacted to 29 tables within 3 s. The whole scenario was not run again.

**Open.** Nothing bounds the pile. It now takes about 10,000 tables to reach a limit of 20,000 files, and over 16,000 to reach the 65,536 of `deploy/meridian.service`. Then give the disk space,
and raise the limit or wipe that replica's state. No bound was tried. Merging small tables at a checkpoint's rank might give one; refusing checkpoints would keep a full log from being trimmed.

**The tests.** `store`: `TestOverlappingTablesAreNotOpenedAnewByEachIterator`; and, expected to fail, `TestTablesDoNotPileUpWhileCompactionsWaitForSpace`.

**What it costs.** A store of over 990 tables, which is about 30 GiB of full ones, keeps a file open for each, up to about 16,000. No format changes.
