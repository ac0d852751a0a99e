# L1461: two whole logs with one number both counted

**How it showed.** Each replica had an older log under its mount point: one that release 25 had made there, or the original of data that had been copied to a new disk.
After a joint reboot with late mounts the group answered from those. It lost 49 to 75 confirmed calls when the disks came.

**The cause.** [L1000's fix](L1000-a-second-replica-under-the-mount.md) numbered a log only when it was healed. Both logs were whole, so neither ever got a higher number.

**The fix** ([`wal/lineage.go`](../../internal/storage/wal/lineage.go)). Every opening of a log takes a new number when it is admitted. A follower counts toward commits only once that is durable,
and a leader flushes no further entry before it. So a log that has confirmed a call has superseded every log that its replica used before, and every copy from before its start.

| other options | why not |
|---|---|
| Raise the number of a disk that is mounted over a running replica | That was the first fix, and is gone. It was too late if a majority's first late mounts came at once |
| Take the number at the start | A stale log would supersede the right one without having caught up |
| Two renames, the node's folder first, as for a healed log | A power cut between them leaves no log current. On a majority that stops the group |
| Two renames, the log's first | After a power cut between them, the other log takes the same number |

So there are three renames: the node's folder notes that the number is issued, the log takes it, and the node's folder requires it.

**What it costs.** Three syncs of a folder and one flush at each start. It also caused three outages, which are mended:
[S1620](S1620-superseded-disks-outnumber-a-current-one.md), [S1621](S1621-one-old-disk-is-allowed-for-twice.md) and [S1623](S1623-a-full-system-disk-stops-a-replica.md).
`localgrid`'s `Rewind` removes the record too, so that the tests of old disks still get disks that nothing betrays.

**What no start can tell.** Take a group whose power was cut at some moment, and which must serve when it is back. If all its machines show the same bytes as they would then, it serves. Three cases are like that:

- The node's folder goes back with the data, as when both are under the mount.
- The data is a copy that was made while the replica ran, and the replica has not been admitted anew since. Telling that after a crash would take a write to the node's folder with every flush.
- An earlier release left both logs, and this one has never been admitted on either. That ends moments after the rollout's switch.

Each is an old disk, of which [a minority loses nothing](../../docs/guarantees.md#what-recovery-tolerates). They break no promise, and so have no marked test. The guarantees say that a replica can't always tell an old disk, and that a group which is all back keeps a call only while one of its disks has it.

**The tests.** `TestAReplicaThatCountsHasSupersededItsOtherLog`, in `replica`, fails without the fix. `TestALogNoLongerCountsOnceItsCopyHasCaughtUp` and `TestAPowerCutNeitherDisownsAWholeLogNorLetsItsNumberBeGivenAgain` are in `wal`.

**Found by** a model that tested L1000's fix and had written none of the code, on real processes.
