# S530: a slow leader handed over to a replica that had stopped at a takeover

**How it showed.** A move had [left a replica behind](../leaving-replicas-behind.md), and that replica had the only machine that was not denied CPU time. The leader handed over to it twice in 10 s.
It could apply nothing, so both tries failed, and a call of another service waited 2.0 s. Each try also made the leader sixteen times as patient, so it stayed on its slow machine after that replica had caught up.

**The cause.** A successor had to have every copy that was still being verified. But a move is no longer on that list once it is sealed, and a replica that waits at the takeover is only a few entries behind on a quiet group.
The same test chooses the successor in the preferred zone, and one that reaches more disk space.

**The fix** (`keepsUp`). A replica that lacks a copy on which a move may rest is no successor.

**The test.** `TestALeaderThatIsDeniedCPUTimeHandsOverToOneThatWasLeftBehindOnlyOnceItHasCaughtUp` (`sim`), which fails without the fix.

**Found by** a scenario that began to fail when moves stopped waiting 10 s for a late replica. It was about a move that is not yet sealed, so it was given the long wait back, and the failure was not traced.
That scenario is right as it is now. Its old form can't pass: the replica catches up within its 15 s, and should then lead.
