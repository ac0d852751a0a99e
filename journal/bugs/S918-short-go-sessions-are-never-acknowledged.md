# S918: short Go sessions with small replies left their service `busy`

**Found by** a model that tested clients on faulty networks and had written none of the code.

**The cause.** A flow sent an acknowledgement alone only if it owed 4 KiB. A program that used a new session for each call pinned every smaller reply for 5 minutes.

**The fix.** A link sums what its idle flows leave at each service. Beyond 256 KiB in 75 s, each acknowledges whatever it owes.

**The cost.** Such a program sends a second message for each call.

**The test.** `TestManyShortSessionsLeaveLittleUnacknowledged`, in `client`.
