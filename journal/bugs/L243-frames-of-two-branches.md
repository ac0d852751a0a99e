# L243: frames of two branches could make one log

## How it showed

A log was rolled back and went on, and then a backup of the branch that it had left was unpacked over it. It opened as whole, with entries of both branches, and
called some committed that never were. Raft takes two logs that share one entry to share all before it, so no leader would have mended that.

## The cause

A frame named the one before it only by its number, and a log that is rolled back uses the same numbers again.

## The fix

A frame also has 31 bits of the checksum of the one before it. The chain ends where those don't fit, also for the replay that runs during the reading, and that is damage like any hole:
the replica keeps what comes before it, and counts for nothing until it has caught up. A log that is written and read in the usual way always fits.

## The test

`wal`: `TestFramesOfTwoBranchesAreNeverOneLog`.

## What it costs

The log's format is now 4. The bits were spare, so no frame grows.

**Attacked.** Kills, power cuts and dying disks under load lost nothing, and stopped no group. But a segment of the other branch that opening skips can be reused as a spare, and at a later restart its stale tail is taken for the newest frame, so that a sound log is dropped. With that on two replicas of three the group stayed down, in 7 of 7 runs; the build from before the fix does the same. That is [L280](L280-a-spare-of-another-branch.md). Reading found [L281](L281-a-base-of-another-branch.md).

**Found by** reading, in the search for siblings of [L240](L240-a-backup-over-a-replica-erased-a-service.md).
