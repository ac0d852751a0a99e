# S281: deleting a service on full disks could free nothing

**Mended for tables that a move or a restore wrote, and open for the rest.**

**How it showed.** A service of 50 MiB had moved in, with 8 MB of copies of outcomes for a caller whose group was down. The disks filled until clients were told `busy`, and it was deleted. No byte came back, and the group went on refusing all calls. Nothing was lost.

**The cause.** Its copies didn't fit, so it was stripped ([P11](P11-where-the-documents-promised-less.md), W6). That frees only the tables that hold no kept key. The move had written two: one began with the copies, and the other ended with the records.
A compaction would have freed them, but had no space. The tests counted keys and tables, not bytes.

**The fix.** An intake ends its table when 1 MiB of keys with the same first byte have followed others, and again where those keys end ([`store/ranges.go`](../internal/store/ranges.go)). So only about 1 MiB at each end of a service's data shares a table with anything else.

**The test.** `TestTheBytesOfADroppedRangeAreFreedAfterAMoveOrARestore`, in `internal/store`, measures the files. In the tester's case the delete now frees 46 to 49 MiB, and the reserve is whole again.

**What it costs.** Up to two more tables for each such stretch of keys. No format changes.

**What is left.** A checkpoint's table holds a service's head with the data that it has just written, and a compaction's tables, of up to a sixteenth of the reserve, may hold either end of the data with kept keys.
Those are still freed only by a compaction, or by the burial once the copies fit or have gone. That can be all of a small service, or of one that was written just now. A service of 200 MiB that was written in place freed about 180.
`TestTheBytesOfADroppedRangeAreFreedFromACheckpointsTable` is expected to fail.

The same cut for checkpoints has not been tried. Their tables also carry deletions of ranges, serve as a move's increments, and count toward the bound on piled-up tables, so it needs more care than the intake's did.

**Attacked.** The fix held. `TestACrashDuringAnIntakeOfSeveralTablesIsHarmless` cuts the power before each sync of a move's intake and of a restore, about 95 in all, while they land several tables at a time. Each resumed copy was whole.
On real processes, deleting two services of 40 MiB on full disks, with 27 MiB of the reserve left, freed 82 MiB.

**Found by** an independent tester, on real processes.
