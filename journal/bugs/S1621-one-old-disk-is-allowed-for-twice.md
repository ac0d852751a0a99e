# S1621: with `--old-disks 1`, one old disk stops five of seven

Nothing was lost. It came with [L1461's fix](L1461-two-logs-with-one-number.md).

**How it showed.** Five of seven came back from a power cut, one with data from before its last start. They waited. Release 25 served after 2.6 s.

**The cause.** `quorum.enough` left the superseded log out, and then allowed for an old disk among the rest.

**The fix.** The log counts, as in [S1620](S1620-superseded-disks-outnumber-a-current-one.md). A majority must be left without the logs that are known to be old.

**What it costs.** A log under a missing mount uses up the allowance. The model loses a call if a second disk is old too, which is more than `--old-disks 1` tolerates.

**The test.** `TestFiveOfSevenServeWithTheOneOldDiskThatTheyAllowFor`, in `replica`, fails without the fix.

**Found by** a model that attacked L1461's fix and had written none of the code, on real processes.
