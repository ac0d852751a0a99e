# P971: the alert for a full disk ended when the disk was too full to start on

**Found by** a model that tested disks, and had written none of the code.

**The cause.** Only a replica that was open reported `meridian_replica_disk_free_bytes`.

**The fix.** One that is closed reports what the file system says.

**The cost.** That figure allows for neither quotas nor inodes. A node that can't even claim its data folder serves no metrics.

**The test.** `TestAReplicaThatIsClosedReportsItsFreeSpace`, in `internal/node`.
