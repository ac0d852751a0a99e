# S4100: compiling a moved service's code stopped its destination

**Found by** a model that tested the release 409739d9 on real processes, and had written none of the code.

**How it showed.** Services moved to a group that had never run their modules. Its own services then waited up to 8.3 s on replicas with one core, and 1.1 s with two. A deploy did the same for most of a second.
Every benchmark had missed it, since a local grid's nodes share one cache of compiled code.

**The cause.** Each replica compiled in its own process, where Go gave the compiler as much time as all calls together. And the registry sent all of an order's modules at once, through the destination's log.

**The fix.** A child with a low priority compiles (`sandbox/child.go`), and a group is sent its modules one at a time (`registry/deliveries.go`). In `meridian bench` each node now has its own cache.
[compiling-apart](../compiling-apart.md) has the options, the figures and the costs.

**The tests.** `TestEachReplicaHasAChildCompileItsModules` (`e2e/hostile`), `TestALoadApartCompilesInOneChildWithOrWithoutACache`, `TestADemotedChildGivesWayAndEndsFirst` and
`TestAnOrdersModulesAreSentOneAtATime`. `workloads/new-code.toml` measures it.
