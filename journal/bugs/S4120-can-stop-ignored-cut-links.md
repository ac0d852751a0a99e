# S4120: `can-stop` said yes, though the replicas that stayed couldn't reach each other

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** The link between the two followers of a group of 3 was cut. `can-stop` allowed the leader to stop, and the group went down. `replace` did the same.

**The cause.** They counted the ready replicas. A replica is ready if it hears its leader, which was the one to be stopped. The count was written three times, and `restart` only waited for readiness.

**The fix.** `can-stop`, both kinds of `replace` and `restart` share `health.CheckSpared`. A majority must stay, be ready, and have [just reached each other](../links-before-a-stop.md). The refusal names the cut links.

**The cost.** Each check asks the replicas at least twice, 50 ms apart. With a cut link it takes 2 s. A plain `status` tries no links, so its lines on zones still count only ready replicas.

**The tests** are `TestNoToolStopsTheOnlyReplicaThatReachesTheOthers` in `gateway/admin`, and `TestAMajorityThatStaysMustAllReachEachOther` in `gateway/health`.
