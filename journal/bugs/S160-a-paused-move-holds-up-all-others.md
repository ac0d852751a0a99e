# S160: a paused move kept every other move to its destination from ending

**How it showed.** In a story against [S8's fix](S8-waiting-replicas-stop-their-group.md). A move is paused after a bare majority has verified its copy, and one of those dies. Every later move to that group
then stayed committed, and was never done. Their services ran, and nothing was lost. In a busy group the paused move would have been aborted at last, though the late replica could reach the source.

**The cause.** A move settles when its takeover is stable. The late replica doesn't count toward that, and the pause kept it from fetching the copy. The only bound was on the log's size, which a quiet group never reaches.

**The fix** (`replica/holders.go`). A replica that sees the stable index stand still for 5 s fetches its late copies, even of paused moves. If a takeover has waited for 20 s all the same, the paused move is aborted.

**The test.** `sim`: `TestAPausedMoveDoesNotHoldUpOthersWhenAHolderDies`. Both cases fail without the fix.

**What it costs.** While a holder is away, a minority may copy during a pause, and another move may take 20 s longer to end. A paused move whose late copy can't be had in that time is aborted. No format changes.

**Attacked.** It held, with [S161](S161-a-dead-replica-counted-as-a-holder.md). In 40 stories the leader or another holder died at a random time, the late replica got its link back at another, and in half of them the next leader was cut off. The other move always ended, and the paused one was done or aborted.

**Found by** a developer who was trying to break another's fix.
