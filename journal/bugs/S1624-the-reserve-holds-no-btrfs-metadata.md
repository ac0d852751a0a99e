# S1624: the reserve holds none of btrfs's metadata

**Open.** Nothing is lost. Release 25 has it too.

**How it shows.** Another program fills a group's btrfs disks with a large file, and then with small ones. After a restart each replica waits for disk space, though it has its reserve.

**The cause.** Btrfs keeps metadata in chunks of its own, and a new file or a rename needs room there. The reserve holds only data blocks. It holds no inodes on btrfs, which names no limit for them.

**What was tried.** Files of 2,000 bytes, which btrfs keeps in its metadata, were made by hand before the filling, and deleted before the restart. Each case ran once, on disks of 400 MiB.
With 256, as many as the reserve has inodes, no replica started. With 4,096 the group answered, and a move away ended.

**What a fix still needs.** None was built. The reserve must tell which kind of space a refused write lacked, and when to take its files back, and `statfs` has no figure for metadata.
A program that is still writing would also take the megabytes that have to be freed at once.

**The test.** `TestTheReserveLetsFilesBeMadeOnABtrfsThatSmallFilesHaveFilled`, in `disk`, is expected to fail.

**Found by** a model that attacked [L1461's fix](L1461-two-logs-with-one-number.md) and had written none of the code, on real processes.
