# L1530: calls expired while they waited for a quota of CPU

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** A tenant with 0.002 cores sent 100 calls of 16 ms at once. After 5 minutes 12 that had been let in were told `expired`, which doesn't say whether they ran.

**The cause.** A burst is let in before its cost is known, and a stamp's age is judged at the call's turn.

**The fix.** While its tenant is over the quota, a client's call that is about to expire is rejected. That means within 3 s, and the time in which the quota pays for three of the longest handlers. That costs almost nothing, so the calls behind it get their turns in time.

At first a call still expired if its service got no turn in that time, as when the tenant's debt came from other groups. Such a service now gets a turn for that rejection alone. [P1893](P1893-an-old-call-expires-behind-a-younger-one.md) has the rest.

To judge a stamp as of its arrival would let a call run later than its client is promised. A mere refusal would not end the doubt of a client whose earlier attempts have timed out.

**The cost.** A call that would just have run in that time is rejected. The first form caused [L1653](L1653-an-outage-was-taken-for-a-wait-for-a-quota.md).

**The test.** `TestNoCallExpiresWhileItWaitsForAQuotaOfCPU` and `TestNoCallExpiresThoughItsServiceGetsNoTurn`, in `host`.
