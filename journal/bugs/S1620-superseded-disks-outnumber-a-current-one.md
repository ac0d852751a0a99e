# S1620: a group waits though all are back and one disk is current

Nothing was lost. It came with [L1461's fix](L1461-two-logs-with-one-number.md), which is kept because that bug lost calls.

**How it showed.** Of three replicas one had its current disk, one an empty one, and one a copy from before its last start. The group waited, and `trust-disks` didn't help. Release 25 served.

**The cause.** A superseded log counted like an empty one, and a majority must be neither.

**The fix** ([`trust.go`](../../internal/replica/consensus/trust.go)). Such a log counts as restarted, as it did in release 25, and an operator can vouch for it. Its replica tells the others that it is old.
The node's folder also records the [mounts and links](../../internal/storage/disk/route.go) by which the latest log was reached. If they are the same, the old log was put in its place, and there is nothing to wait for.
If they differ, the log is *astray*: the later one may come back. With all replicas present, a group serves if one log isn't known to be old or bad, and a majority aren't bad. If one is astray, that majority [must not be old either](L1700-a-late-mount-beside-an-old-disk.md).

| other options | why not |
|---|---|
| Always count an old log | That is [L1000](L1000-a-second-replica-under-the-mount.md) again |
| Count it if one log is current | So is that, if the first disk to be mounted is a laggard's. The model loses a call in six steps |
| Count it only on an operator's word | A group that is all back must serve by itself |
| Record how far the later log came | After a power cut the record is behind, unless each flush writes it |

**What it costs.** A group still waits in [three cases](../../docs/guarantees.md#what-recovery-tolerates) in which release 25 served, and was safe only by luck. No replica can tell the lucky ones.
Folders that are swapped by renaming, or disks that are swapped at one mount point, look like data that was put back. If a majority's are, and the rest lack a call, the group serves without it, as release 25 did. Before this fix it waited.

**The tests.** `TestAGroupThatIsAllBackServesFromItsOneCurrentDisk` and `TestAGroupWaitsForItsLaterLogsOrAnOperator`, in `replica`, fail without the fix.
The model has both kinds of old log, and `TestKnowingThatADiskIsOldStopsNoGroupThatIsSureToBeSafe` compares every quorum with one that knows nothing.
`TestAnOldDiskBesideAnEmptyOneHealsWhetherOrNotItIsKnownToBeOld` runs real processes.

**Found by** a model that attacked L1461's fix and had written none of the code, on real processes.
