# S187: each new leader waits anew for a late copy

**How it showed.** In `meridian sim --wide --seed 23000141`. A move was aborted after 30 s, though a majority of its destination had had the copy from the first second. Nothing was lost.

**The cause.** A majority waits `CopyGrace`, 10 s, for a live replica that has no copy, and each leader counts that from when it first sees the majority (`agree`, in `replica/facts.go`).
One replica could not fetch its copy, and machines that were denied CPU time handed the lead on every 2 to 8 s. So no grace ever ended, and the registry saw no progress.

**Open.** Nothing has been tried. A leader could count the grace from when it had its own copy, also as a follower. More moves would then rest on a bare majority, so that needs the checks of [the holders](checking-the-holders.md).

**The test.** `TestAMoveGoesOnWithoutALateReplicaThoughLeadersKeepChanging`, in `internal/sim`, is expected to fail.
