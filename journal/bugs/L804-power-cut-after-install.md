# L804: a power cut soon after the nodes' folders were copied lost confirmed calls

**How it showed.** A restored grid was copied to its hosts with `tar`, confirmed 100 calls, and lost power 7 s after the copy. Its configuration, credentials and tables had 0 bytes.

**The cause.** A node took the files that it found for durable. It flushed folders, which keeps names and not contents.

**The fix.** A node flushes each file of its folder when it starts, and a replica each file of its data before every life. If a file can't be opened, the whole file system is flushed instead, so that a damaged inode keeps no replica from healing.
That isn't the usual way, since it waits for every other program's writes. A program that takes over in a rollout skips the flush.

**The test.** `TestAGridThatWasJustCopiedToItsHostSurvivesAPowerCut`, in `internal/testing/e2e`, with the tag `slow`. It needs root.

**What it costs.** One `fsync` for each file at each start, 16 at a time.

**Found by** a model that tested disks and had written none of the code.
