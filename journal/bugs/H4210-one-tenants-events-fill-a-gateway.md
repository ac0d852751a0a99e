# H4210: one tenant's events take much of a gateway's memory

**Found by** a model that tested tenants and their limits on real processes, and had written none of the code.

**How it showed.** 3,000 listeners each got two events of 65,000 line breaks. Another tenant's events came up to 7.2 s late, and the gateway took up to 2.6 GiB.

**The cause.** All pages were encoded on one lane, in order of arrival. Nothing bounds a tenant's reads under way, or its pages that wait for the lane or a writer.

**It is open.** The delay is fixed: tenants [take turns](../taking-turns.md) at the lane (`TestTenantsTakeTurnsAtTheLane`). In the same trial the slowest event took 79 ms, and the gateway 761 MiB. The memory still has no bound but the number of listeners. A bound on a tenant's reads must not let those that wait for a dead group hold up its other topics.

**The test** is `TestATenantsReadsUnderWayAreBounded` in `fanout`, which is expected to fail.
