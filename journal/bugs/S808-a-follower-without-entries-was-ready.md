# S808: a follower that got heartbeats and no entries counted as ready

**How it showed.** A switch's port lost one follower's large packets. It stayed at entry 9, while `status` said `healthy`. `can-stop` let another replica stop, and the group was down.

**The cause.** A replica was ready if it had once caught up, and knew a leader. Its own log could not tell it what it lacked.

**The fix** (`replica/trail.go`). Heartbeats say how far the leader has applied. A replica is ready only while it applies within 5 s what its leader, or a majority, has applied.
That replaces the rule for a hung store, which needed a lag of 256 entries. A leader also offers the lead to no follower that has taken no entry for 3 s while it lacks some.

The commit index was rejected as the measure: one long handler would have made all replicas unready at once.

**What it costs.** A follower that is over 5 s behind for lack of CPU time is now unready too, so `can-stop` and `restart` wait for it.

**The tests.** `sim`: `TestAFollowerThatGetsNoEntriesIsNotReady`, `TestAFollowerThatAppliesNothingInAQuietGroupIsNotReady`.

**Found by** a model that tested faults of the network and had written none of the code.
