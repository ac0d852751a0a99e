# L5360: pages in memory vouched for old disks

**How it showed.** A group of three confirmed 1, and was stopped. It ran from copies of its folders, confirmed up to 10, and was stopped again. Two replicas were then started on their old folders.
They elected a leader at once: a query read 1, and a call was confirmed with 2. A run through a symbolic link, followed by two restored disks, did the same. So did one old disk, if the run in between had begun with `trust-disks`.

**The cause.** The fix of [S4104](S4104-restarted-processes-waited-for-a-dead-one.md) let a restarted process count at once if a page in `/dev/shm` matched its log. A run under another path, or on another machine, left that page as it was,
so it still matched the old disk. No release had this.

**The fix, and what it costs.** The page is gone, and every restart is distrusted again. So S4104 is open. See [restarts that keep their memory](../restarts-that-keep-their-memory.md).

**The test.** `TestFoldersThatAGroupHasLeftMakeNoMajority` (`internal/testing/e2e`).

**Found by** a model that tested S4104's fix on real processes and had written none of the code.
