# P5007: a replica with no compiled code is called ready

Open. No answer is wrong.

**Found by** a model that recorded the core under faults and slow links, and had written none of the code.

**How it showed.** A group of 3 ran 48 services, each with its own Go module. One follower came back with no data and no cache. Within about a second `/readyz`, `can-stop` and `status --check` were content, and the other follower was stopped. 42 of 48 calls then waited for over 1 s, and the longest for 7 s, on four cores. That was so in 3 runs of 3. With its cache, the longest wait was 0.1 s.

**The cause.** Readiness asks only how far the state is behind. The replica lists the modules that it lacks (`replica/modules.go`), but only the leader reads that. Once the group needs this replica, services wait until it has compiled theirs.

**No fix was built.** A replica should not be ready, or not count for `can-stop`, while it lacks modules that its group has loaded. `status` could say how many are left.

**The test.** `TestAReplicaThatLacksItsGroupsCompiledCodeIsNotReady` (`sim`) is expected to fail.
