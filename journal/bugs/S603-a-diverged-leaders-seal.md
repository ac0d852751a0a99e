# S603: a diverged leader's digest aborted a sound move

**How it showed.** In wide seed 1701786 the source's leader diverged in the entry that froze a service. The move was aborted for a wrong digest. No answer was wrong.

**The cause.** The seal took its digest from the log, where the leader had put its own. That dates from [L19](L19-diverged-leader-changes-a-moving-service.md), when the leader first compared it with a majority's.
It no longer does, since nothing leaves a group until a majority has run it to the same hash. So the majority sent its own writes, with the diverged leader's digest.

**The fix.** Each replica seals with its own digest, and the log names only the move. The seal that gets out is then a majority's, like the writes.

**The test.** `TestALeaderThatDivergesAtTheFreezeDoesNotAbortTheMove` (`sim`), which fails without the fix.
