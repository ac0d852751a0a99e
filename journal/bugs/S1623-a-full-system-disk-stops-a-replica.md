# S1623: a full btrfs system disk keeps a restarted replica from counting

Nothing was lost. It came with [L1461's fix](L1461-two-logs-with-one-number.md).

**How it showed.** The nodes' folders were on a btrfs whose metadata was full, and their data was elsewhere. After a restart each replica stopped and reopened again and again.

**The cause.** Each admission renames a file in the node's folder, and a failure of that failed the flush.

**The fix** ([`wal/lineage.go`](../../internal/storage/wal/lineage.go)). The log then keeps the number on record, and counts. It warns once, and tries again after 2 flushes, then after about twice as many each time, up to 16,384.
A reserve of small files there would not help a folder that refuses writes for another reason.

**What it costs.** Until a try succeeds, a copy with the same number isn't known to be old, as in release 25. A node still can't start on a read-only file system, where it can't open its lock. Nor could release 25.

**The tests.** `TestAFullSystemDiskDoesNotStopAReplica`, in `replica`, and `TestALogCountsWhileItsHomeIsReadOnlyAndSupersedesTheOthersAfterwards`, in `wal`, fail without the fix.

**Found by** a model that attacked L1461's fix and had written none of the code, on real processes.
