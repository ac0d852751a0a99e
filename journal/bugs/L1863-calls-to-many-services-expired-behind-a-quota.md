# L1863: calls to many services expired behind a quota of CPU

**Found by** a model that attacked [L1653's fix](L1653-an-outage-was-taken-for-a-wait-for-a-quota.md) and had written none of the code, on real processes.

**How it showed.** A tenant sent 950 calls to 50 services, and about 450 that had been let in were told `expired`. While timers kept its quota used up, resends got no outcome at all.

**The causes.** One round runs a handler in each shard, and the tenant then sits out for all of them. That pause passed over the time in which calls are rejected. And an attempt was refused for the quota before its stamp was looked at.

**The fix** ([`host/quota.go`](../../internal/statemachine/host/quota.go)). A call that would get no handler is let in, and its service gets a turn for it, whatever the quota. [P1893](P1893-an-old-call-expires-behind-a-younger-one.md) has the rest: without it, 13 of the 950 still expired.

**What it costs.** A tenant that is over its quota can still have calls rejected, each with a record. That is charged to it, and gets no more than its share of the group's time and memory.

**The tests.** `TestNoCallExpiresThoughItsServiceGetsNoTurn` and `TestACallThatNeedsNoHandlerEndsThoughItsTenantIsOverItsQuota`, in `host`.
