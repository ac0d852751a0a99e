# S4111: while a tenant was at its quota of CPU, its listeners heard nothing

**Found by** a model that tested queries, events and classes on real processes, and had written none of the code.

**How it showed.** Four clients used up a quota of 0.2 cores. For 40 s a listener got none of 35 events, and no error. A new one was told `unavailable`.

**The cause.** Topics are read by queries. Those are refused from half a second of debt, and calls keep the debt near a whole second.

**The fix.** Reads of topics have a reserve: a quarter of the quota, which they may use whatever the debt. They are still charged, so calls then get that much less. See [the design](../taking-turns.md).

**What is left.** Listeners that need more than the reserve still fall behind in silence, and a new one among them may be told `unavailable`.

**Tested by** `TestTopicsAreReadWhileCallsKeepATenantAtItsQuota` in `sim`.
