# S1242: reads' records pile up where no compaction fits

**Open.** Nothing is lost, and deleting and moving still work.

**How it shows.** A full group answers reads for a while, and then tells clients `busy`.

**The cause.** Each session leaves a record, and later its deletion. Only a compaction frees those, and it needs space for all the tables that they overlap.

**How far it goes.** A store of 32 MiB, with a reserve of 16, was given 960,000 sessions.

| left of the reserve | clients were refused |
|---|---|
| a half | never |
| three eighths | in 1 run of 6 |
| five sixteenths | in all 8 runs, after 6,400 to 32,000 sessions |

**An attempt.** Once old records took a part of the reserve, each service's were written to a new table, as in [S281](S281-a-stripped-service-freed-nothing.md).
The last row then lasted about 60,000 sessions. But the first failed after 182,400: a table that also holds data stays whole, and Pebble no longer counts what was cut out of it. It was not kept.

**Left to try.** Keep all services' records in a space of their own, so that compacting them touches no data. That changes the store's format.

**The test.** `TestRecordsThatComeAndGoDoNotUseUpTheReserve`, in `store`, is expected to fail.

**Found by** a developer, who [designed the reserve](../full-disks.md#what-is-left).
