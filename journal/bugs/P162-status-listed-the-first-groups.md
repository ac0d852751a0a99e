# P162: without the registry, a restarted gateway's `status` listed the groups that the grid began with

**How it showed.** A group had been added and another retired. The registry was down, and the gateways were restarted. `status` called the retired group `down`, and left out the one that had all the services, as did `top`.

**The cause.** Until a gateway had heard the registry, the first groups stood in for its list. Afterwards the last list did, though a group had been retired since.

**The fix.** While the registry doesn't answer, the groups that it has addresses of stand in, without those that it knows to be retired. Both lists are on its disk, and a later group [introduces itself](S420-a-gateway-never-met-an-added-group.md).

**The test.** `TestAGatewayThatHasNotHeardTheRegistryKnowsTodaysGroups`, in `internal/gateway/admin`, on real processes.

**What it costs.** While the registry doesn't answer, a group that has been provisioned and has not joined yet is listed too. So is one that was retired while this gateway was down, since it has not been told.

**Attacked.** The case that showed it was run again on real processes, and is mended. A gateway that was down during the retirement, and starts while the registry is down, still lists the retired group as `down` until the registry is back.

**Found by** a model that had written none of the code, on real processes.
