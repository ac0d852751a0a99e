# K57: a burst passes a quota of bytes

**Found by** an outside check, in which a tenant stored 351 KiB with a quota of 200.

## In one group

**How it showed.** With a call to each of 200 services in one entry, a tenant stored 600 to 1,050 KiB of those 200.

**The cause.** Each of the seven shards could use all that was left at the start of a round. Nor did a handler see the writes that other services had queued.

**The fix.** A tenant is *tight* if one round could add all that it has left: about 64 MiB. Its writes are then not queued, and its shards run one after another, in rounds of their own.
Dividing what is left among the shards was rejected: a write that fits would be refused, or have to run twice.

**What it costs.** A tight tenant's handlers use one core of each replica. Other tenants' rounds are spread as before. At first they paid too: see [H1403](H1403-a-tight-tenant-took-its-neighbours-time.md).

**The tests.** `TestABurstInOneGroupFillsAQuotaOfBytesAndDoesNotPassIt` and `TestATenantNearItsQuotaOfBytesKeepsItsShareOfTime` in `host`.

## In several groups: open

**How it shows.** Three groups each get a call that stores 600 KiB, at one moment, and the quota is 1 MiB. All three store them. While the registry is down no burst is needed.

**The cause.** Each group goes by what it last heard of the others.

**Tried.** A group could add only its equal part of what was left, until it had reported that. The burst then stayed within the quota. But writes that fit were rejected:
with two groups a burst in one stored 99 KiB of 200, and a write of 150 KiB never succeeded. Such a reject is a wrong answer, so that was undone.

A group that hears nobody can't tell whether the others have used what was left. So while the registry is down it must either risk the quota or hold up a call that fits, and calls are promised to flow then.
With the registry up, a handler could wait while the other groups give back their parts. That is a new protocol, and was not built.

**The test.** `TestABurstInSeveralGroupsDoesNotPassAQuotaOfBytes` in `sim`, which is expected to fail.
