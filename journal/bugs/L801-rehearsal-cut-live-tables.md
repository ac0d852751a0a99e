# L801: a rollout cut the live tables of a state that was mounted by itself

**How it showed.** All replicas of a busy group rehearsed at once, their tables were cut short, and the group's data was lost.

**The cause.** A hard link can't cross a mount, so the rehearsal's copy had symbolic links. Its store removed the tables that its manifest didn't name, through the reaper, which frees a file by
truncating it. The reaper spares a file with a second name, but `stat` followed the link and saw only one.

**The fix.** The reaper and the reserve take only plain files, by `lstat`. The rehearsal also opens its copy on the plain file system, which never truncates.
The new program rehearses, so the rollout that brings the fix is safe too.

**The test.** `TestRemovingASymbolicLinkLeavesItsTableWhole`, in `internal/storage/disk`.

**What it costs.** A rehearsal's own writes are no longer paced.

**Found by** a model that tested disks and had written none of the code.
