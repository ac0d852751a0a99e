# S282: one bit of a table's footer ended the process, in place of being reported as damage

**How it showed.** A first form of [S281](S281-a-stripped-service-freed-nothing.md)'s fix made a restore's tables durable at other points. `TestDamageToACopyCostsOnlyThatCopy` therefore flipped other bits, and panicked with "unknown key schema".
The bug is older than that fix, and needs no intake.

**The cause.** No checksum covers the number of a table's format. With its lowest bit flipped it names a format with columns, and Pebble panics when it opens such a table and finds no schema.
So the node ended at each start, where other damage makes it fetch its state again. No wrong answer was given.

**The fix.** The store writes one format of table. A read of a table's end that names another now fails as damage ([`store/footer.go`](../../internal/storage/store/footer.go)), both for Pebble and where the store opens a table itself.
Recovering from the panic would not have done, since Pebble also opens tables on its own goroutines.

**The tests.** `TestAFlippedBitInATablesFormatIsReportedAsDamage` and `TestEveryBitOfACopysFooterCostsAtMostThatCopy`, in `internal/storage/store`, panic without it. `TestOnlyTheEndOfAFileIsTakenForAFooter` shows that no value can pass for one.
A real node with that bit flipped in its tables rebuilt its state and caught up.

**Siblings.** None was found. About 49,000 bits of a small store were flipped, one at a time: the last 1,000 bytes of three tables (footer, metaindex, properties and index), all of the manifest, the options and Pebble's empty log, and the names of both markers.
Each time the store was opened, read and compacted. It never panicked, and gave no wrong value. It reported damage, or was unchanged, or, for the manifest and its marker, was [an older or an empty store](../store-failures.md).

**What it costs.** Each read of a table compares its last eight bytes. No format changes. A change of Pebble's table format must change `tableFormat`, or every test of the store fails.

**Attacked.** Bits of the format were flipped in the oldest, the newest or all tables of a stopped replica, 7 times, in a group and in the registry. Each replica reported damage and healed without a panic, and 842 reads were right; without the fix the first replica did not come back. The changed test (only read) has lost only its mark as expected to fail.

**Found by** a test of the store, during another fix.
