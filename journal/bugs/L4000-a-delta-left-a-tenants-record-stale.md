# L4000: a delta left a tenant's record stale, under the right hash

**Found by** a model that tested deltas on real processes, and had written none of the code.

**How it showed.** A tenant's cart was filled and emptied in turn. One follower's checkpoints saw it full, and another's empty. The first restarted, took the second's delta, and kept its old count of bytes.
When the second was lost, the group stopped in a dispute. If it came back instead, it took the wrong count too, and a write within the quota was rejected.

**The cause.** The record was written only if it differed from that replica's last checkpoint, so neither history had it. The table had no total, and over 256 KiB it was then taken for unchanged.

**The fix.** [Every space has a total](../a-total-for-every-space.md), and a delta that misses one is not installed. A record that has changed and changed back is also written again, which only spares the second attempt.
The hash now covers a tenant's count whenever that is charged. A rollout compares the replicas' own spaces, and rebuilds one that differs.

**The tests.** `store`: `TestEverySpaceButACopyHasATotal`. `host`: `TestATenantsRecordIsWrittenAgainThoughItHasChangedBack`, `TestTheHashCoversTheGroupsOwnState`.
`sim`: `TestARolloutRebuildsAReplicaWhoseOwnSpacesWereWrong`, `TestARolloutGivesAwayNoInheritedStateThatIsDisputed`.
