# S31: a large backlog for a dead group stops a group whose disks then fill

**How it shows.** Much waits for groups that are down or cut off, and then another program takes every free byte. The group goes on until its log has taken half of the reserve. It then
answers no read and deletes nothing, until it is given space. Nothing is lost. On real processes with a reserve of 64 MiB, a group with 21 MiB waiting went on.

**The cause.** Every checkpoint held all that waited, beside the last copy. With more than about half a reserve none fitted, and the log couldn't be cut.

**The fix.** The slices of a stream of over 256 KiB, and what waits behind them, are *pieces* of the store ([`stream/save.go`](../internal/stream/save.go), [`store/pieces.go`](../internal/store/pieces.go)).
A checkpoint writes those that are new, deletes those that have gone, and only names the rest. What it leaves depends on the streams alone, so images stay equivalent. A replica asks for a checkpoint once an eighth of
the reserve is unwritten, so a backlog is written while there is space.

A first version always cut at once. A cut can't shrink, so disks that filled just then stopped a group whose stream would have drained (`TestCallsThatWaitedBeforeTheDisksFilledDoNotStopTheirGroupForGood`). A cut that the
reserve couldn't hold now waits a second. It also wrote a sender's whole last run again for each message added to it.

**Open: the disks fill before the backlog is written.** That takes over half a reserve, sent within a second or two before the last free byte goes. Those calls can't be shed, since the other group may have taken them, and no
checkpoint can hold them. Handlers' writes have the same window. Closing it would take claiming the space on a majority before a handler runs, or holding a group's entries to the pace of its followers' checkpoints.

**The tests.** `sim`: `TestABacklogForADeadGroupIsWrittenOnce`, `TestABurstForADeadGroupIsSoonWritten`, `TestAReplicaThatWasRestoredSendsAWrittenBacklog`. `stream`: `TestEachSendersMessagesArriveOnceAndInOrder` compares
two sets that save at different moments. `store`: `TestPiecesAreWrittenOnceAndGiveTheirRoomBack`.
`TestAFullGroupWithMoreThanAReserveForADeadGroupGoesOn` (`sim`), in which one handler sends twice the reserve and the disks fill in the same instant, is expected to fail.

**What it costs.** One more table in a checkpoint for each long stream, and earlier checkpoints while a backlog grows. It changes `stateFormat` and the store's format.

**Attacked.** The pieces held: 150 seeds of `TestPiecesSurviveCrashesRewindsAndCatchUps` (`machine`) cut the power within checkpoints, drop ones that are cut, restore from an image whose pieces go meanwhile, and close streams,
on a real store. They don't run out of space, or change peers within a catch-up. Without pieces both stories of a backlog fail. But what waited in a sender's queue was in no trace: [L95](L95-a-waiting-call-was-not-in-the-trace.md).
