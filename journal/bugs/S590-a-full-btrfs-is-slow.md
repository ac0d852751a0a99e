# S590: a replica on a nearly full btrfs may not catch up under load

**Open.** Nothing is lost, and the group goes on with its other replicas.

**How it shows.** `TestACatchUpOnANearlyFullDiskEndsUnderAFloodOfLargeCalls` failed in one run of two [on btrfs](../other-file-systems.md), on two cores. In 30 s the replica began to fetch its state
of 256 MiB five times. Each time but the last it then ran out of space, and erased that state for a newer one.

`TestAFullGroupGoesOnAndHealsOnBtrfs` failed once, on five cores that it shared with three busy grids: the group went on, but rejected too few calls in the time. It passed ten other runs on those cores, nine of them three at once.

**The likely cause.** A full disk's writes get their space from the reserve in small pieces, so that another program can take little of it. Btrfs lets no freed extent be used again until
it has committed a transaction. In pieces of 256 KiB, 16 MiB cost 271 of those, and the disk takes about 15 MB/s. The failed run itself was not traced.

**The test.** `TestAFullBtrfsTakesWritesWithFewTransactions`, in `internal/storage/disk`, counts those transactions, and is expected to fail. It needs root and a loop device.

**Two attempts.** Each wrote 16 tables of 1 MiB to a full btrfs, and synced each. [S1241](S1241-a-spinning-program-wins-the-reserve.md) has the same cause, and says what another program takes meanwhile.

| | transactions | seconds |
|---|---|---|
| as it is | 273 | 1.0 |
| pieces of 1 MiB, or of 4 | 177 | 0.7 |
| tables written into the reserve's own files, with copy-on-write off | 81 | 0.3 |

Neither comes near the test's 16, and neither was kept. With pieces of 4 MiB, half of the tables failed beside a program that spun. The last is only a prototype: a table's size isn't known ahead, and btrfs keeps no checksums of such files.
