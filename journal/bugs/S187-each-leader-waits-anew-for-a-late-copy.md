# S187: each new leader waits anew for a late copy

**How it showed.** In `meridian sim --wide --seed 23000141`. A move was aborted after 30 s, though a majority of its destination had had the copy from the first second. Nothing was lost.

**The cause.** A majority waits `CopyGrace`, 10 s, for a live replica that has no copy, and each leader counts that from when it first sees the majority (`agree`, in `replica/observations.go`).
One replica could not fetch its copy, and machines that were denied CPU time handed the lead on every 2 to 8 s. So no grace ever ended, and the registry saw no progress.

**The fix.** A leader that had its own copy before it led counts the grace from then. So does one that had compiled a module, for a deploy waited in the same way.

**What it costs.** After a change of leader a late replica may get less than its 10 s, so more moves rest on a bare majority of [holders](../checking-the-holders.md). No format changes.

**The test.** `TestAMoveGoesOnWithoutALateReplicaThoughLeadersKeepChanging`, in `internal/testing/sim`, fails without the fix.

**Found by** a developer, in the way that is told above.
