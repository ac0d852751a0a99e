# L1860: an empty mount point beside an old disk lost calls

**How it showed.** As [L1700](L1700-a-late-mount-beside-an-old-disk.md) did, but the folder under the late mount was empty, as it is the first time. The group served at once, without 50 of 100 confirmed calls.

**The cause.** That log is both blank and astray, and a quorum counted it only as blank. So the old log made up the majority. The model had no such disk.

**The fix** ([`trust.go`](../../internal/replica/consensus/trust.go)). A log that is astray counts as that, whether it is whole, damaged or empty.

**The cost.** Such a group waits for the mount, or for `trust-disks`. So does one in which a replica was given an empty disk at another path, if that and old disks are a majority.

**Found by** a model that attacked L1700's fix and had written none of the code, on real processes.

**The tests.** The model in `consensus` has the fault `emptyMountPoint`, and without the fix loses an entry in six steps. `TestAGroupWaitsForALateMountBesideADiskThatIsKnownToBeOld` has both cases.
