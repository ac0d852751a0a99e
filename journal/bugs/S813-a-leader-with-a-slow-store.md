# S813: a leader with a slow store held its services to that speed, and never gave way

**How it showed.** Writes to the leader's `state` took 100 ms each. A caller that wrote much waited for 40 s of a minute, and `status` said `healthy`.

**The cause.** Services that write sit out their turns while the leader's store is behind. That wait was in none of the delays that a hand-over compares.

**The fix** (`replica/storespeed.go`). It is now one of them. Each replica times its checkpoints, and a follower that is k times as fast is taken to cause a k-th of the wait. `status` says which replica gave way for its store.

Comparing how long each store is behind was rejected. Replicas take turns at checkpoints, so under overload the leader would at times be the only one.

**What it costs.** One more figure in a ping. A follower with a slow store is named only once it is 5 s behind.

**The test.** `sim`: `TestALeaderGivesWayOnlyIfItsStoreAloneHoldsWritersUp`.

**Found by** a model that tested replication and had written none of the code.
