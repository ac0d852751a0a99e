# L4012: two copies of one folder lost confirmed calls

**How it showed.** A replica's folder was copied, and started a second time. The original and one peer confirmed nine calls while the rest was cut off. The copy and the other peer then elected a leader without those calls.

**The cause.** Peers knew a replica only by its node and generation, so both processes counted.

**The fix, and what it costs.** Only the incarnation that holds a replica's seat counts, in elections, commits and read indices. See [one life of a replica](../one-life-of-a-replica.md).

**The tests.** `TestOnlyOneCopyOfAReplicaCounts`, `TestOnlyOneCopyCountsAfterTheOthersHaveForgottenBoth` and the model (`internal/replica/consensus`), `TestAReplicaWhoseCopyHasItsSeatIsNotBelieved` (`internal/gateway/router/readindex`),
and `TestACopyOfAFolderEndsTheLifeOfItsOriginal` (`internal/testing/e2e`).

**Found by** a model that tested the known limits on real processes and had written none of the code.
