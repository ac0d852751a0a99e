# S1593: one pause of a sender made a copy wait 80 s for it

Nothing was lost. But a replica was not ready for that long, and each move from that sender's group waited 10 s for it.

**Found by** wide seed 400372, at `2dc0dfbd`.

**The cause.** A copy gives a slow sender twice as long as its answers have lately taken. That figure could only double with each answer, since one may merely have met a pause.
But all the pages of a window meet the same pause, so five of them took it to its most. The sender then went deaf, and no other was asked for 80 s.

**The fix** (`replica/transfer/link.go`). The figure also grows by no more than the time since the last answer. After one pause a sender is given 8 s.

**What it costs.** A sender that really needs over 4 s for an answer is learned no faster than time passes.

**The test.** `transfer`: `TestManyAnswersThatMetOnePauseDoNotMakeTimeoutsLong`, which fails without the fix. The seed passes.
