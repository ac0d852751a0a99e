# S809: a majority elected no leader while one of its disks was slow

**How it showed.** In a group of three, one follower's flushes took 600 ms, and the leader was killed. The term rose to 100 in a minute, with no leader.

**The cause.** A vote is sent after its flush, and a term was given 300 to 450 ms. Each new term undid the last. The simulation showed the same after a power cut, with replicas that are far away.

**The fix** (`consensus/slowvotes.go`). Voters say how long their flushes take, and a candidate passes on the longest time, with its round trip. From the second term without a leader, nobody stands until three times that has passed.
The wait also has a bound, which doubles with each term, since the slow disk may hang and not be needed. `status` says that a disk or link is slow. Only timers have changed, so the model has not.

Doubling alone was rejected: after a spell of lost packets, a group with sound disks would have waited long for its next election.

**What it costs.** If a vote is split while some disk hangs, the next try comes later.

**The tests.** `sim`: `TestAGroupElectsThoughANeededVoteIsSlow`, `TestAGroupElectsAfterAPowerCutThoughSomeReplicasAreFarAway`.

**Found by** a model that tested replication and had written none of the code.
