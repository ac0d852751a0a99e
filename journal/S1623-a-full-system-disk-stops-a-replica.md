# S1623: a full btrfs system disk keeps a restarted replica from counting

**Open.** Nothing is lost. It came with [L1461's fix](L1461-two-logs-with-one-number.md).

**How it shows.** The nodes' folders are on a btrfs whose metadata is full, and their data is elsewhere. After a restart each replica stops and reopens again and again. Only its log names the disk. A full ext4 or XFS did no harm.

**The cause.** Each admission renames a file in the node's folder, which has no reserve. To go on without that would let an older copy count.

**A way to mend it.** No fix has been tried. Keep small files there to give up, and have `status` name that disk.

**The test.** `TestAFullSystemDiskDoesNotStopAReplica`, in `replica`, is expected to fail.

**Found by** a model that attacked L1461's fix and had written none of the code, on real processes.
