# H1403: a tenant near its quota of bytes took its neighbours' time

**Found by** a model that attacked the fix of [K57](K57-a-burst-passes-a-quota-of-bytes.md), and had written none of the code. That fix caused it.

**How it showed.** Two busy tenants shared a group with 4 cores. When one's quota went from 10 GiB to 50 MiB, the other's handlers fell from about 1,900 a second to 1,100.

**The cause.** A tight tenant's shards run one after another, while the other cores idle. It was charged only its fuel, so it had up to four fifths of the time.

**The fix.** The leader logs how many shards it can run side by side. In the division of time, such a round's fuel counts once for each core that the waiting tenants would use (`priceOfRound` in `host/shares.go`).
Its quota of CPU is charged as before. A fixed price was rejected: on one core it would take time from a tenant that costs the others nothing.

**What it costs.** An entry grows by a few bytes. Beside a busy neighbour a tight tenant has half of the time, on one core: a fifth of the fuel with 4 cores.
It pays that price also while other processes keep the leader from using all its cores.

**The test.** `TestATenantNearItsQuotaOfBytesTakesNoneOfItsNeighboursTime` in `host`.
