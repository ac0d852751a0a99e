# XFS, btrfs and quotas

Every test of a full disk had run on tmpfs, and every benchmark on ext4. As root, `MERIDIAN_TEST_FILE_SYSTEM=btrfs go test -tags slow ./internal/testing/e2e/fulldisk -disk 1024` now runs those tests on loop devices.
All figures here are single runs on a crowded machine.

## XFS

Pebble's `SyncTo` is `sync_file_range` only on ext4, and `fdatasync` elsewhere. A table's writer called it twice for each 128 KiB. It now makes the system call itself.
`BenchmarkTable` on a loop device went from 11 to 131 MB/s.

A new test then failed now and then. A full XFS reported -4 free blocks, as an unsigned number, and the replica took its disk for boundless and left the reserve unused.

## Btrfs

With another program taking all free space, a group of three stopped within seconds. It took four changes, and the group went on only after the last.

| cause | change | after it |
|---|---|---|
| A reused segment of the log is copied on write, so it needs new space | The log's folder has copy-on-write off | A full disk takes an overwrite |
| The reserve's extents were 16 MiB, and none is freed until all of it is unused. Then the other program took nearly all of it | The reserve is allocated and cut in pieces of 256 KiB | The group still stopped |
| A half-filled page of a table was written back twice, and the second time needed new space | Tables are written in whole buffers | Up to 30% of what was written was still lost to the other program |
| Free space is reported late, so the reserve asked for too much back, and got none | It asks for exactly what the write left | About a tenth is lost, and `TestAGroupOutlivesAnotherProgramFillingItsDisks` passes |

I first guessed that it would do not to start a half page's write-back. But btrfs flushes everything whenever anyone finds the disk full.

Eleven of the 15 tests then passed. These didn't:

| test | cause | now |
|---|---|---|
| `TestAWipedReplicaOnAFullDiskWaitsAndSaysWhy` | Btrfs reports freed space only after a commit, which it makes every 30 s. A waiting replica writes nothing, so it stayed down that long after it had been given space | A replica that is low on space asks for a commit, up to four times a second. The test takes 5 s. Its second half needs a tmpfs |
| `TestAGroupThatFillsItsOwnDisksServesAndFreesThem` | It wanted three quarters of the disk free: all that an empty btrfs of that size has | There it wants what was free at first, less a sixteenth, and passes |
| `TestAServiceThatGrowsDuringItsMoveDoesNotStopTheDestination` | It resizes a disk | Skipped on a loop device |
| `TestACatchUpOnANearlyFullDiskEndsUnderAFloodOfLargeCalls` | Used space is reported late too, by up to 80 MiB of 1 GiB, even after `fsync`. So the test's filler took all, and not what it meant to | The filler commits. The test passed in one run of two: [S590](bugs/S590-a-full-btrfs-is-slow.md) |

CI runs two of the tests on btrfs, in `fulldisk/btrfs`.

## Quotas

`EDQUOT` is now a full disk wherever `ENOSPC` is. That alone would spend the reserve unseen, since a user's quota doesn't show in the free space. `quotactl` would tell, but the
systemd unit's filter forbids it. So [after a refusal](../internal/storage/diskspace/quota.go) the room is measured by allocating it. This is tested against a model of a quota only: the kernel at hand had none for XFS or tmpfs.
