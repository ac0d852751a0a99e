# L1543: a second grid pruned the first one's only backup

**Found by** a model that tested the operator's tools and had written none of the code, on real processes.

**The cause.** A place was checked for another grid's backups only when a backup began. During the first one it had none. A prune counted all grids' backups together.

**The fix.** A place's first backup checks again before it writes its manifest. Two that finish at the same moment may both pass, since S3 has no locks. So a prune also leaves other grids' backups alone.

**The cost.** One more listing for a first backup.

**The test.** `TestTwoGridsThatBeginInOnePlaceLoseNoBackup`, in `backup`.
