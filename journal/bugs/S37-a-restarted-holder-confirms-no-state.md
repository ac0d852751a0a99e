# S37: a lone holder that has restarted can confirm no waiting replica's state

**How it showed.** In stories that restarted replicas during the case of [L42](L42-lone-holder-copied-unchecked.md). Only the leader was past two takeovers, and each of the others could reach just one of
the two sources. When the leader restarted before they had exchanged a state, the group waited until a link came back. Nothing was lost, and no answer was wrong.

**The cause.** A waiting replica gives its state away only once the holder has agreed with it. Traces are kept in memory, and begin at the checkpoint from which a replica starts. So the holder can no longer
say what it had before the takeovers, and nobody can confirm its own state either.

**The fix.** No state has to be confirmed. The waiting replicas fetch the *copy* from the holder, which keeps it across restarts, and check it against the seal: see [S8](S8-waiting-replicas-stop-their-group.md).
A holder that has diverged since the takeover can't pass that on, so L42 stays mended.

**Rejected.** Letting a replica with no state ask for a waiting one's was tried, and doesn't help. Waiting replicas can't confirm each other if they wait at different entries. A saved trace would mend this bug, and not S8.

**The tests.** `sim`: `TestReplicasThatLackDifferentCopiesCatchUpAfterTheHolderHasRestarted`, `TestALoneHolderStillHasTheCopyAfterAPowerCut`.

**What it costs.** See S8.

**Attacked.** It held in the stories of [S8](S8-waiting-replicas-stop-their-group.md), which cut the holder's power at random moments.

**Found by** a developer who was trying to break another's fix.
