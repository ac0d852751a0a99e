# S590: a replica on a nearly full btrfs may not catch up under load

**Open.** Nothing is lost, and the group goes on with its other replicas.

**How it shows.** `TestACatchUpOnANearlyFullDiskEndsUnderAFloodOfLargeCalls` failed in one run of two [on btrfs](other-file-systems.md), on two cores. In 30 s the replica began to fetch its state
of 256 MiB five times. Each time but the last it then ran out of space, and erased that state for a newer one.

`TestAFullGroupGoesOnAndHealsOnBtrfs` failed once, on five cores that it shared with three busy grids: the group went on, but rejected too few calls in the time. It passed ten other runs on those cores, nine of them three at once.

**The likely cause.** A full disk's writes get their space from the reserve in small pieces, so that another program can take little of it. Btrfs lets no freed extent be used again until
it has committed a transaction. In pieces of 256 KiB, 16 MiB cost 271 of those, and the disk takes about 15 MB/s. The failed run itself was not traced.

**The test.** `TestAFullBtrfsTakesWritesWithFewTransactions`, in `internal/storage/disk`, counts those transactions, and is expected to fail. It needs root and a loop device.

**Ways out**, of which neither was built:

| | |
|---|---|
| Larger pieces | With 16 MiB another program took nearly all of each, and the group stopped. They could grow for as long as none is taken |
| Write tables into the reserve's own files, with copy-on-write off | Nothing would be freed. But a table's size isn't known ahead, and btrfs keeps no checksums of such files |
