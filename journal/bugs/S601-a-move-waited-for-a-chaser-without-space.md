# S601: a move waited three minutes for a replica that had no space

**How it showed.** In one of 1,500 wide seeds with a revival, two moves were still `committed` after a minute. Their services ran, but the source kept their old copies, and they could not be moved again.

**The cause.** A replica that needs a peer's state twice within five minutes is *chasing* its group, and sources keep their copies for it for up to three. This one's disk was full, so it was fetching nothing.

**The fix.** A replica says that it is chasing only while it has space for a state (`Replica.chases`).

**Tried first:** the leader left out replicas whose disks it knew to be short. That passed the scenario and not the seed, since a replica with no state reports no credit.

**The test.** `TestNoMoveWaitsForAChasingReplicaWhoseDiskIsFull` (`sim`), which fails without the fix.
