# L1000: late mounts left a second replica under the mount point

**How it showed.** Each machine mounted its disk some seconds after its node had started. They were rebooted in turn, and later together. The group then answered from an old state, and lost those calls when the disks came.

**The cause.** A replica took the empty mount point for a wiped disk, and filled it. It then had two whole logs, and nothing said which was current. At the joint start a majority opened the wrong ones.

**The fix** ([`wal/lineage.go`](../../internal/storage/wal/lineage.go)). A log gets the next serial number when it has caught up from being empty or bad, and before it counts. The node's folder records the highest.
A log with a lower number is known to be bad, like a damaged one, but nothing on it is marked. So an operator who has lost the later log can remove the record, and go back.

| other options | why not |
|---|---|
| Rename the hidden log when the disk comes | That was the first fix, and is gone. It missed a node that ended before the mount, and a `log` that was mounted by itself. If a majority had their mounts at once, it gave up their newest logs |
| Wait at the start, if the folder was a mount last time | A replica whose disk has died would need an operator. It misses links and swapped folders |
| A new number at each start | Every start would need a write, even on a full disk |

**What it costs.** Two renames and two syncs at the end of such a catch-up. A replica whose node's folder can't take an empty file doesn't count until it can.
If a majority come back on superseded disks, the group waits for the right ones, even where a minority has all the calls.

**What it left.** Two whole logs with the same number both counted. Since [L1461](L1461-two-logs-with-one-number.md), every start takes a new number after all.
Since [S1620](S1620-superseded-disks-outnumber-a-current-one.md), a log with a lower number counts as old, and not as damaged.

**The tests.** `TestAGroupDoesNotServeFromWhatItLeftUnderItsMounts`, in `e2e`, reads 5 for 10 without the fix. `TestOnlyTheLogThatLastCaughtUpCounts` and the rest of its file are in `wal`.

**Found by** a model that attacked [L802's fix](L802-disk-mounted-late.md) and had written none of the code, on real processes.
