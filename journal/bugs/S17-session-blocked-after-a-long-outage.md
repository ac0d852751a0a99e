# S17: after an outage of over 5 minutes, a session was blocked for 5 more

**How it showed.** After a group had been paused for 330 s, a fresh session was served at once, and an old one only at 10 minutes.

**The cause.** Its first call had expired. The later ones were in doubt, so the client resent them through `gap` until they were too old as well.

**The fix.** If an attempt was sent after the call before it had expired, and the service says that it lacks that number, then the call has not run and never can. It and those behind it get new numbers.
The `gap` must be the service's own, and fresh. The router's own can't meet such an attempt, whose acknowledgement closes the hole; and a resend that joins a call under way is now told `unavailable` in place of a gap that
may be older than it is.

**The tests.** `TestASessionGoesOnAtOnceWhenItsCallsInDoubtAreBehindOneThatHasExpired`, `TestAGapFromBeforeTheExpiryLeavesACallInDoubt`, `TestAGapIsNotReportedToOneWhoCameAfterTheAttempt`.

**What it costs.** Nothing. The session waits for one or two gaps, of 5 s each.

**Attacked.** The random test of [L29](L29-a-step-of-the-clients-clock.md) held. It finds a call that runs twice if any gap ends a doubt, and a stuck session if none does. The router's part was only read. It did not hold for a group that was killed: [S260](S260-sessions-shut-out-after-a-long-kill.md).

**Found by** the independent reviews of `f65167d`.
