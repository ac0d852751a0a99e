# S828: a group went down when another program took every inode

**How it showed.** After about 3,600 reads all three replicas stopped: `open log/00000006.segment: no space left on device`. `status` showed 316 MiB free.

**The cause.** Only bytes were measured and reserved. So the disk never counted as low, and the log went on taking new files.

**The fix.** The reserve also holds 256 empty files, and gives one up when a write fails and no inode is free. Each available inode is worth a 256th of the reserve's bytes, and the disk has
the lesser of the two amounts. So the ranks, the free space in `status` and its alert all apply to inodes, and `status` names them.

**The test.** `TestFilesCanBeMadeWhileAnotherProgramTakesEveryInode`, in `internal/storage/disk`, with the tag `slow`. It needs root.

**What it costs.** 256 inodes, and a few more `statfs` calls for each measurement. On a file system with less than one free inode for each 2 MiB, the free space that is shown is less than `df` shows.

**What is left.** A user's quota of inodes is not measured.

**Found by** a model that tested disks and had written none of the code.
