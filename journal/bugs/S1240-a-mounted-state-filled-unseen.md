# S1240: a mounted `log` or `state` filled unseen

**How it showed.** It was found by reading. If either folder was a disk of its own, nothing was refused or reported as it filled.

**The cause.** Only the data folder's disk was measured.

**The fix** ([`diskspace/mounts.go`](../../internal/storage/diskspace/mounts.go)). The ranks apply to whichever disk runs out first, and the smaller sets the size of the reserve.
The log's disk decides only once it is low, or a small one would keep out every large service.

**What it costs.** Up to two more `statfs` calls for each measurement, on such a replica.

**What it doesn't do.** The reserve's files stay on the data folder's disk. On the others the replica leaves that space free, but another program can take it. Their inodes are not counted.

**The tests.** `TestTheRanksApplyToWhicheverMountRunsOutFirst`, in `diskspace`, and `TestAGroupWhoseMountedStatesFillServesAndFreesThem`, in `e2e/fulldisk`.

**Found by** a model that tested disks and had written none of the code.
