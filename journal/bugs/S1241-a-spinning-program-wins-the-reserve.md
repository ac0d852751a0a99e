# S1241: a program that spins on a full disk wins the reserve

**Open.** Nothing is lost.

**How it shows.** Another program repeats its writes without a pause when the disk is full. The reserve shrinks, until a replica or its group waits for space.

**The cause.** Space goes from the reserve to a file by way of being free. No system call hands it from one file to another.

**An attempt.** A prototype renamed one of the reserve's files, of 2 MiB, and wrote each table into that. Larger steps were tried too. Each wrote 16 tables of 1 MiB beside a thread that spun. These are single runs on loop devices.

| MiB that the other program got | ext4 | btrfs |
|---|---|---|
| as it is | 4.7 | 15.8, and 2 tables failed |
| steps of 1 MiB | 0.4 | 14 |
| steps of 4 MiB | 3.3 | 24, and 8 tables failed |
| into the reserve's own files | 0.8 | 14 |

A table's size isn't known ahead, so what it leaves of its file must be freed, and is lost in the same race. None was kept.

**Left to try.** Keep the reserve in files of many sizes, and build each small table in memory first.

**The test.** `TestAProgramThatWinsEveryRaceDoesNotGetTheReserve`, in `diskspace`, is expected to fail.

**Found by** a developer, who [designed the reserve](../full-disks.md#what-is-left).
