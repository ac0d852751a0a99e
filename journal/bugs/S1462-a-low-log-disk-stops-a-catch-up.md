# S1462: a low disk for the log kept a follower from catching up

**How it showed.** A follower had 1,983 MiB free for a state of 286 MiB, and 191 MiB free on a mounted `log`. It waited for disk space for all of the 40 s that it was watched.

**The cause.** Since [S1240's fix](S1240-a-mounted-state-filled-unseen.md), `Space.limiting` reports the log's disk once that has under three reserves. `reviewErasure` compared the whole state's size with that.

**The fix.** A `Usage` also says how much more the state's disk has. That counts for a catch-up, for the duplicate of a copy, and for the next compaction.

**What it costs.** Nothing on a single disk. The leader's credit still goes by the log's disk, since the services' writes may all pass through it. So a move that is larger than such a disk can spare is refused.

**The tests.** `TestAStateIsFetchedIfItFitsOnItsOwnDisk`, in `replica`, fails without the fix. `TestALowLogDiskNeedsNoRoomForAStateOrACompaction` is in `diskspace`.

**Found by** a model that tested S1240's fix and had written none of the code, on real processes.
