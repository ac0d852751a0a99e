# S1621: with `--old-disks 1`, one old disk stops five of seven

**Open.** Nothing is lost. It came with [L1461's fix](L1461-two-logs-with-one-number.md).

**How it shows.** Five of seven come back from a power cut, one with data from before its last start. They wait. Release 25 served after 2.6 s.

**The cause.** `quorum.enough` leaves the superseded log out, and then allows for an old disk among the rest.

**A way to mend it.** No fix has been tried. Let up to `OldDisks` whole superseded logs count in that rule, in the model first.

**The test.** `TestFiveOfSevenServeWithTheOneOldDiskThatTheyAllowFor`, in `replica`, is expected to fail.

**Found by** a model that attacked L1461's fix and had written none of the code, on real processes.
