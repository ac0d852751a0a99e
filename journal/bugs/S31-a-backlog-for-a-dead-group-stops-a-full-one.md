# S31: a large backlog for a dead group stops a group whose disks then fill

**How it shows.** Much waits for groups that are down or cut off, and then another program takes every free byte. The group goes on until its log has taken half of the reserve. It then
answers no read and deletes nothing, until it is given space. Nothing is lost. On real processes with a reserve of 64 MiB, a group with 21 MiB waiting went on.

**The cause.** Every checkpoint held all that waited, beside the last copy. With more than about half a reserve none fitted, and the log couldn't be cut.

**The fix.** The slices of a stream of over 256 KiB, and what waits behind them, are *pieces* of the store ([`stream/save.go`](../../internal/statemachine/stream/save.go), [`store/pieces.go`](../../internal/storage/store/pieces.go)).
A checkpoint writes those that are new, deletes those that have gone, and only names the rest. What it leaves depends on the streams alone, so images stay equivalent. A replica asks for a checkpoint once an eighth of
the reserve is unwritten, so a backlog is written while there is space.

A first version always cut at once. A cut can't shrink, so disks that filled just then stopped a group whose stream would have drained (`TestCallsThatWaitedBeforeTheDisksFilledDoNotStopTheirGroupForGood`). A cut that the
reserve couldn't hold now waits a second. It also wrote a sender's whole last run again for each message added to it.

**The disks fill before the backlog is written.** That left a window of up to 2 s. Now a replica *claims* the space as it applies the entry: once over an eighth of the reserve is unwritten, its ballast grows by that much
(`claimSpace`, in [`replica/space.go`](../../internal/replica/space.go)). So a majority has the space before anyone hears of the calls. If the disk has filled by then, the replica tells its leader at once, and not at its next measurement.
A first version only grew the ballast. The cut still waited, the log took the claimed space, and two of three replicas starved. So the log now goes by what is left beside the claim.

**Open: the disks fill just before the entry.** The entries that are then on their way, about six, run on the old credit. If those alone send over half a reserve, no checkpoint can hold the calls, and they can't be shed, since the other group may
have taken them. One handler can't do that: it sends 8 MiB at most, and no reserve is under 64. By default it takes eight groups that are down. Closing it would take a second limit in the credit, on what the streams may
hold beyond what a majority has written or claimed.

**That was tried, and failed.** The host noted what its streams held at each credit, and refused calls that took them over a quarter of a reserve beyond that. The leader logged a credit whenever what waited had changed by a 16th.
In 30 drawn stories the disks filled, and 16 services then ran 32 handlers that each sent an eighth of the reserve, as a real one may.

| | stories that failed | the marked test |
|---|---|---|
| no limit | 29 | fails |
| a limit on what earlier handlers have sent | 19 | fails |
| and on what this one has | 17 | passes, as most of its calls are refused |

With the first limit, a *healthy* group had about 150 of a burst's 192 calls refused. Two ways round the limit are plain from the code: a credit that was measured before a burst can be logged after it, and the eight crews of a round each go by the same figure.
A sound limit needs the claim in each replica's credit, and a share of it for each crew. That would refuse more calls still, on every group, to spare a rare stop that loses nothing. It was not kept.

**A second attempt delayed calls, and refused none.** An entry ran no further round once its streams had grown by a 32nd of the reserve. In 15 stories eight services ran 16 to 128 handlers,
each of which sent a 64th of the reserve, as a real one may by default. 10 stop as the code is, and 10 with that rule. With one handler for each shard and round as well, 7 stop.
A round of eight shards is already an eighth of the reserve, and about six entries run on the old credit. It was not kept.

**The tests.** `sim`: `TestABacklogForADeadGroupIsWrittenOnce`, `TestABurstForADeadGroupIsSoonWritten`, `TestAReplicaThatWasRestoredSendsAWrittenBacklog`. `stream`: `TestEachSendersMessagesArriveOnceAndInOrder` compares
two sets that save at different moments. `store`: `TestPiecesAreWrittenOnceAndGiveTheirRoomBack`.
For the claim: `TestAFullGroupWithMoreThanAReserveForADeadGroupGoesOn` (`sim`) and `TestClaimedSpaceCanBeWrittenAndIsGivenBack` (`diskspace`). In the other stories with a small reserve no claim succeeds, so they still show what a group does without one.
`TestAGroupGoesOnThoughItsDisksFilledJustBeforeABurstForADeadGroup` (`sim`), in which one handler sends twice the reserve, is expected to fail.

**What it costs.** One more table in a checkpoint for each long stream, and earlier checkpoints while a backlog grows. A large burst holds its size of the disk until it is written, and its entry waits for that to be allocated. It changes `stateFormat` and the store's format.

**Attacked.** The pieces held: 150 seeds of `TestPiecesSurviveCrashesRewindsAndCatchUps` (`machine`) cut the power within checkpoints, drop ones that are cut, restore from an image whose pieces go meanwhile, and close streams,
on a real store. They don't run out of space, or change peers within a catch-up. Without pieces both stories of a backlog fail. But what waited in a sender's queue was in no trace: [L95](L95-a-waiting-call-was-not-in-the-trace.md).
The claim held: all four cases of its story fail without it, and every other story with a small reserve also passes when claims succeed.

**Found by** a developer, in the way that is told above.
