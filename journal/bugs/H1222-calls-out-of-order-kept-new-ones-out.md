# H1222: a flood that came out of order kept other clients' new calls out

**Found by** reading, as what [P642](P642-sessions-crawl-after-an-outage.md) had left.

**How it showed.** Thirty sessions of one subject each send a high number, and then flood the numbers below it. In the router's test, 16 of 20 calls of another subject were refused, though it asked for a tenth of the service's time.

**The cause.** Such calls may join a queue that is twice as long as that at which new calls are refused. Enough of them keep it there.

**The fix.** Whenever one of them joins, one new call may follow it, if that one's subject has not overdrawn. None of the 20 is now refused.

**What it costs.** Beside a flood of new calls, those out of order get about half of the service's time, where they got nearly all.

**The tests.** `TestAFloodBelowAHighNumberLeavesRoomForAnotherSubjectsNewCalls` (`router`). `TestAFloodThatComesOutOfOrderMakesNobodyWaitLong` (`sim`) tries the same on a service one call away, and passed before the fix too. Neither was run on real processes.
