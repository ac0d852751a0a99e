# S282: one bit of a table's footer ends the process, in place of being reported as damage

**Open.**

**How it showed.** A first form of [S281](S281-a-stripped-service-freed-nothing.md)'s fix made a restore's tables durable at other points. `TestDamageToACopyCostsOnlyThatCopy` therefore flipped other bits, and panicked with "unknown key schema".
The fix that was kept leaves those points alone, so that test no longer meets the bit. The bug is older than either, and needs no intake.

**The cause.** No checksum covers the number of a table's format. With its lowest bit flipped it names a format with columns, and Pebble panics when it opens such a table and finds no schema.
So the node ends at each start, where other damage makes it fetch its state again. No wrong answer is given. Wipe or replace that replica.

**No fix has been tried.** Recovering from the panic isn't enough, since Pebble also opens tables on its own goroutines. The store's file system could check that number whenever a table is opened, and `openTable` likewise.

**The test.** `TestAFlippedBitInATablesFormatIsReportedAsDamage`, in `internal/store`, is expected to fail.

**Found by** a test of the store, during another fix.
