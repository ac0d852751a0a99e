# S161: a dead replica was taken for a holder, and a sound move was aborted

**How it showed.** In a story against [S8's fix](S8-waiting-replicas-stop-their-group.md). One of three replicas is dead, and the follower takes some seconds longer than the leader to verify a copy.
The group logged a reserve's worth meanwhile, and the move was aborted. Moves are to finish while a minority is down.

**The cause.** The leader kept the log as soon as a majority *may* have verified, and counted replicas that it had never heard, or no longer did. But nothing rested on those: it logs that the copies are verified only on the word of a majority in touch.

**The fix** (`binds`, in `replica/holders.go`). They count only until the leader has applied the entries of earlier terms, which say whether an earlier leader went on their word. Once it has logged the fact itself, the move binds whoever leaves.

**The test.** `sim`: `TestADeadReplicaIsNotTakenForAHolder`. Both cases fail without the fix.

**What it costs.** Nothing. No format changes.

**Attacked.** It held in the stories of [S160](S160-a-paused-move-holds-up-all-others.md).

**Found by** a developer who was trying to break another's fix.
