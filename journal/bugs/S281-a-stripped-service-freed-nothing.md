# S281: deleting a service on full disks could free nothing

**Open only for data that was written bit by bit, while other services wrote too.**

**How it showed.** A service of 50 MiB had moved in, with 8 MB of copies of outcomes for a caller whose group was down. The disks filled until clients were told `busy`, and it was deleted. No byte came back, and the group went on refusing all calls. Nothing was lost.

**The cause.** Its copies didn't fit, so it was stripped ([P14](P14-where-the-documents-promised-less.md), W6). That frees only the tables that hold no kept key. The move had written two: one began with the copies, and the other ended with the records.
A compaction would have freed them, but had no space. The tests counted keys and tables, not bytes.

**The fix.** An intake ends its table when 1 MiB of keys with the same first byte have followed others, and again where those keys end ([`store/ranges.go`](../../internal/storage/store/ranges.go)). So only about 1 MiB at each end of a service's data shares a table with anything else.

**The test.** `TestTheBytesOfADroppedRangeAreFreedAfterAMoveOrARestore`, in `internal/storage/store`, measures the files. In the finder's case the delete now frees 46 to 49 MiB, and the reserve is whole again.

**What it costs.** Up to two more tables for each such stretch of keys. No format changes.

**Checkpoints and compactions.** A checkpoint's table held a service's head with all the data that it had just written, and a compaction's tables held either end of the data with kept keys. A service of 200 MiB that was written in place freed about 180.
Now a checkpoint cuts its tables by the intake's rule. They still land in one step. And a compaction that reads a large table of one stretch ends its own tables at both ends of that stretch, so what was apart stays apart.
Each only chooses where a table ends, and changes no pair and no format.

`TestTheBytesOfADroppedRangeAreFreedFromACheckpointsTable` and `TestTheBytesOfADroppedRangeAreFreedFromACompactionsTables` free nothing of 16 MiB without their halves of this. `TestACheckpointThatCutsTablesIsAllOrNothing` cuts the power before each sync.
It costs up to two more tables, and their syncs, for each stretch of over 1 MiB in a checkpoint, and two for each such stretch in a compaction. That was not timed.
Checkpoints stop cutting while 64 tables wait for their first compaction, so the cuts alone never make a pile (`TestLongStretchesAloneMakeNoPile`). The simulation doesn't count those tables, so its checkpoints cut none.

**Data that was written bit by bit,** at less than 1 MiB a checkpoint, shares its tables with the service's kept keys. Cutting can't mend that: a table for each service in each checkpoint would be thousands of files.
So on a low disk the checkpoint that strips a service now writes what is left of it to one new table, which replaces all of its keys (`Store.rewrite`). That has a checkpoint's rank, and so a quarter of a reserve more than the burial had.
It is left undone if it would take over half of what it may free, or of the space. `TestTheBytesOfADroppedRangeAreFreedThoughTheyWereWrittenBitByBit` fails without it.

**What is left.** A table that also holds another service's pairs stays until a compaction. `TestTheBytesOfADroppedRangeAreFreedThoughANeighbourWroteBesideThem` is expected to fail.
Pebble can replace a range of keys, but not one table, so the same step would have to write the whole neighbour again.

**Attacked.** The intake's fix held. `TestACrashDuringAnIngestOfSeveralTablesIsHarmless` cuts the power before each sync of a move's intake and of a restore, about 95 in all, while they land several tables at a time. Each resumed copy was whole.
On real processes, deleting two services of 40 MiB on full disks, with 27 MiB of the reserve left, freed 82 MiB.

**Attacked again.** On real processes, 7 GB were written in place to large services under 51 moves, 14 deletes and 52 kills, each in the middle of writing several tables, some of a whole group or with a wiped disk. All 173 read-backs of every key of a service matched. In three runs on full disks, deleting two such services while their caller's group was paused freed 78 to 108 MiB a replica, and the other services were whole after restarts.

**Found by** a model that had written none of the code, on real processes.
