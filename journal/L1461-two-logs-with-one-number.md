# L1461: two whole logs with one number both count

**This bug is open in part.**

**How it showed.** Each replica had an older log under its mount point: one that release 25 had made there, or the original of data that had been copied to a new disk.
After a joint reboot with late mounts the group answered from those. It lost 49 to 75 confirmed calls when the disks came.

**The cause.** [L1000's fix](L1000-a-second-replica-under-the-mount.md) numbers a log only when it is healed. Both logs are whole, so neither ever gets a higher number.

**The fix, of a part.** When a running replica finds a disk mounted over its folder, and both logs count, the disk's gets the next number. That is one rename, and costs nothing.
`TestOnlyALogThatCountsIsPreferredWhenItIsMounted`, in `wal`, shows it. It is too late if a majority's first late mounts come at once.

**A way to mend the rest,** which has not been tried. Take the next number in every life, once it is admitted. That must respect three things:

- A stale log must not get the number before it has caught up, or it would supersede the right one.
- A whole log votes from `becomeAdmitted` on, which is before `SetState` heals a bad one.
- A crash or a full disk between the two renames of `supersedeOthers` leaves no log current. If every start did that, one power cut could stop a group.

**The test.** `TestALogNoLongerCountsOnceItsCopyHasCaughtUp`, in `wal`, is expected to fail.

**Found by** a model that tested L1000's fix and had written none of the code, on real processes.
