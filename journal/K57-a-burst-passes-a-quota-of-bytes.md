# K57: a burst passes a quota of bytes

**Found by** an outside check, in which a tenant stored 351 KiB with a quota of 200.

## In one group

**How it showed.** With a call to each of 200 services in one entry, a tenant stored 600 to 1,050 KiB of those 200.

**The cause.** Each of the seven shards could use all that was left at the start of a round. Nor did a handler see the writes that other services had queued.

**The fix.** A tenant is *tight* if one round could add all that it has left: about 64 MiB. Its writes are then not queued, and its shards run one after another, in rounds of their own.
Dividing what is left among the shards was rejected: a write that fits would be refused, or have to run twice.

**What it costs.** A tight tenant's handlers use one core of each replica. Other tenants' rounds are spread as before.

**The tests.** `TestABurstInOneGroupFillsAQuotaOfBytesAndDoesNotPassIt` and `TestATenantNearItsQuotaOfBytesKeepsItsShareOfTime` in `host`.
