# L1030: a mount point was known for one only once

**How it showed.** [L1000](L1000-a-second-replica-under-the-mount.md) came back after a second round of reboots.

**The cause.** Its fix went by whether the folder had been empty. Afterwards it held a state and the renamed log.

**The fix** went by whether it had a log. The serial numbers of L1000 have since replaced both rules.

**The test.** `TestOnlyTheLogThatLastCaughtUpCounts`, in `wal`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
