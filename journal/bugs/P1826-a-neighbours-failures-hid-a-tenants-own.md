# P1826: a neighbour's failing timers hid a tenant's own from `status`

**Found by** a model that tested clients and tenants and had written none of the code, on real processes.

**How it showed.** Twelve services of another tenant had failing timers on the same group. The tenant's own had one too, and its `status` showed nothing.

**The cause.** A group names only its first three such services, and the gateway then removes those of other tenants.

**The fix.** The group names the asking tenant's first. So it does for services that rest. That costs a second pass over its services.

**A suspicion.** By the code, the lists of blocked services, long waits and refusals are also cut before other tenants' lines are removed. That was not tried.

**The test.** `TestATenantsOwnTroublesAreNamedBeforeItsNeighbours`, in `host`.
