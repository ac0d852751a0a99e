# P145: with a tiny budget, making up for one long handler took a minute

**How it showed.** `meridian sim --seed 501` failed: a minute after the faults had ended, 24 calls had no outcome. Given more patience it ended after 108 s, with no promise broken. Seed 75000311 had once done much the same.

**The cause.** After a long handler, [slow services wait](../charges.md) until later entries have made up for the overrun, which is at most 40 ms. By default an entry makes up for 3 ms or more, so that takes 14 entries at most.
Seed 501 allows an entry 3 µs, so it took 13,333, or 45 s, and one group had two such overruns in a row.

**The fix** ([`host/turns.go`](../../internal/statemachine/host/turns.go)). An overrun is also at most what 1,000 entries make up for. That changes nothing for a budget of over 40 µs, and so nothing with the defaults.

Having the simulation excuse such a group was tried first, and not kept: it would have excused every other delay in that seed too. The check is as it was.

**The test.** `TestCallsEndThoughEntriesHaveAlmostNoTimeForHandlers`, in `internal/testing/sim`. Seed 501 passes.

**What it costs.** Nothing with the defaults.

**Attacked.** It was only read. The new bound comes from the entry's budget, which all replicas share, an entry with no budget never reaches it, and with the defaults the older bound is the lower one.

**Found by** a [seed](../wide-seeds.md).
