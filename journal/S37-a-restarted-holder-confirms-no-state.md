# S37: a lone holder that has restarted can confirm no waiting replica's state

**How it showed.** In stories that restarted replicas during the case of [L42](L42-lone-holder-copied-unchecked.md). Only the leader was past two takeovers, and each of the others could reach just one of
the two sources. When the leader restarted before they had exchanged a state, the group waited until a link came back. Nothing was lost, and no answer was wrong.

**The cause.** A waiting replica gives its state away only once the holder has agreed with it. Traces are kept in memory, and begin at the checkpoint from which a replica starts. So the holder can no longer
say what it had before the takeovers, and nobody can confirm its own state either.

**The fix** came with [L32's](L32-a-diverged-replica-is-believed.md). The log says which traces a majority has had, so a waiting replica's state needs no word from the holder.

**The test.** `sim`: `TestReplicasThatLackDifferentCopiesCatchUpAfterTheHolderHasRestarted`.
