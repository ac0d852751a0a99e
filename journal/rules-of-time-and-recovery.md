# The exact rules of time, recovery and lost copies

[The guarantees](../docs/guarantees.md) once gave these mechanisms beside each promise. This is that text, with the tests that hold each rule.

## Lost and damaged copies

**D39. A service that writes faster than it is copied is slowed, and still moves** (`TestAWriterFasterThanTheCopyIsSlowedUntilItMoves`, `TestAMoveEndsWhateverTheRhythmOfItsServicesWrites`).
It may write three quarters as much as its mirror has sent, plus 32 MiB, before it is slowed. Every write counts, also of the same key again.
It is not slowed while the destination has acknowledged nothing for 1 s, but what it writes meanwhile counts.

**D37. A missing or wrong copy, one lost disk or cut links during a move cost no state** (`TestAMoveSurvivesOneLostDiskWhileOtherHoldersLag`,
`TestCutsAloneDoNotLeaveAGroupWithoutAState`, `TestACopyThatIsWrongCostsOnlyThatCopy`; [why](who-holds-the-copy.md)).

- A replica fetches such a copy again from the source. If that is out of reach, it fetches it from a peer once the last writes have arrived (`TestALoneHolderGivesItsPeersTheCopy`).
  Meanwhile it keeps its state and serves as usual. It waits only at the takeover. A leader that lacks the copy hands the lead over before that.
- If the destination's leader finds that a majority has lost the copy after it was verified, the move is aborted, even a paused one. If the last writes have arrived by then, the group's calls wait for the copy instead.
- The source keeps the service's final state until a majority of the destination has applied the takeover and read its copy again. It keeps it for up to 35 s more, unless its own disks are low.
  A replica that asks for the copy later than that fetches a peer's whole state instead. It gives up its own only once it is in touch with a majority, of which some replica has a newer state.
- Until the takeover, the destination keeps the log that the replicas with a verified copy need. So after the loss of any minority, one of those can still reach the takeover and give its peers the state, even if the source is down
  (`TestAHolderThatWasAwayCarriesItsGroupThroughTheTakeover`). If that log grows as large as the reserve before the last writes have arrived, the move is aborted, even a paused one.
  On disks that are too full for services to grow, the log is not kept ([S8](../docs/known-issues.md#full-disks)).
- No other move to the group ends while the log is kept in that way. If it is kept for a paused move, then after 5 s the replicas that lack the copy fetch it in spite of the pause. Once another move has waited for 20 s, the paused one is aborted
  (`TestAPausedMoveDoesNotHoldUpOthersWhenAHolderDies`).

**D38. Damage to the files of an arriving copy costs only that copy,** on any number of replicas (`TestACopyThatIsDamagedOnAllReplicasCostsNothingElse`; `store`: `TestDamageToACopyCostsOnlyThatCopy`; [why](damaged-copies.md)).

- A replica that finds damage closes its disk, erases the copy and opens the disk again. That doesn't count as a restart, so it works while a minority is down too
  (`TestADamagedCopyBesideADeadMinorityCostsOnlyThatCopy`, `TestReplicasThatRepairTheirStoresGoOnCountingBesideADeadOne`).
- A copy is read when it is verified. While it waits for its commit it is read again every 0.5 s, or less often if readings would take over a fifth of the time.
  It is read once more after the takeover (`TestDamageJustBeforeTheTakeoverCostsOnlyThatCopy`). Later damage is damage to the replica's state, which only a minority may suffer.

## What recovery tolerates

**D40, D42.** A replica can't always tell that its disk is an old copy, so every start of a process is distrusted. Groups of 3 and 5 obey the same rules as this group of 7:

| | the group | is any confirmed call lost? |
|---|---|---|
| 4 or more have stayed up | serves once those are in touch; the others catch up | no, whatever is on the others' disks |
| all 7 are back, after a power cut | serves at once | no, while one disk has it and no more than 3 are known to be bad |
| only with `--old-disks 1`: 4 or more have restarted, and 5 or 6 are in touch with disks that aren't known to be bad | serves after 2 s | no, if at most 1 of them has an old disk |
| any other majority, such as 6 that restarted, or 3 that stayed up and 2 that restarted | waits, and says why | no. `meridian trust-disks` lets it go on, if you know that the running replicas' disks are not old copies |
| fewer than 4 have their data | waits | it may be. [Revive its services](../docs/backups.md#reviving-a-lost-group) from a backup |

So by default no minority of old disks loses a call. The price is that an operator must step in if a machine doesn't come back from a power cut
(`TestAMinorityOfOldDisksLosesNoCallInAPowerCut`, `TestAfterAPowerCutAGroupWaitsForAllItsReplicasOrAnOperator`). To take the risk of the third row instead, give
`--old-disks 1` to `provision` or `up` when you make the grid. In a group of 3 even that row needs all three, so one dead replica and one restart make the group wait.

**A replica has *stayed up*** once its log has caught up since its last start, and the leader has admitted it. That takes an election and a few messages, however long its state
then needs (`TestALeaderMayBeLostOnceTheLogsHaveCaughtUpAfterAPowerCut`, `TestAPowerCutIsOutlivedByReplicasThatMustThenFetchAState`). The rows hold moment by moment,
so a machine that is lost before its restarted peers are admitted can leave the group in the fourth row.
A busy leader sends missed entries slowly, so that it can go on serving. That can delay admission by up to 15 s for each replica that is coming back.
An admitted replica votes. It counts toward commits, and answers, only once it has applied all that was committed when it was admitted:
a service that has moved in meanwhile is not in the log, so the replica must first have fetched it. Until then its disk is still one of the minority that may be bad.

**A disk is *known to be bad*** if it was found empty or damaged. It stays so, through any number of restarts, until its replica has caught up (`TestAWipedReplicaStillKnowsThatAfterARestart`).
Meanwhile that replica doesn't count as having stayed up.

**An old disk counts as the table says, even if the node's folder shows that it is old** (`TestAGroupThatIsAllBackServesFromItsOneCurrentDisk`,
`TestFiveOfSevenServeWithTheOneOldDiskThatTheyAllowFor`). That knowledge makes a group wait in only three cases, in which confirmed calls may be on no disk that is present.
`status` says why, and `trust-disks` lets it go on (`TestAGroupWaitsForItsLaterLogsOrAnOperator`).

- Every disk is known to be old or bad.
- A majority are known to be old or bad, and one has left its later data behind another mount or link.
- In the third row, fewer than a majority are left without those that are known to be old.

**Opening a disk again is no restart.** A replica does that when it finds its store damaged. Its process remembers where the log ended, so it has still stayed up
(`TestAReplicaWithADamagedStateAndASoundLogHealsBesideADeadOne`). It does count as a restart if the log is damaged or has changed, or if a flush of the log has failed
(`TestAProcessDoesNotTrustADiskThatWasRolledBackWhileItWasClosed`).

In the second and third rows replicas do vote before they have caught up, since there is nobody to catch up from.
The wait in the fourth row can't be avoided. The restarted replicas might have old disks, so that only those
that are out of touch have the last confirmed call, and nothing in their messages would show that.

These rules are also checked in every state of a small model, for groups of 3, 5 and 7, with messages that are delayed for
any time (`go test ./internal/replica/consensus`; [the bounds, and what it leaves out](consensus-model.md)). Of the second
row, the model covers only a minority of bad disks.

### Catching up

**D41.** A catch-up needs no room for a second copy of the state. It resumes after the receiver's crash or a cut link (`TestCatchUpResumesWhereItWasInterrupted`). If its sender
dies, another follower goes on from the same key (`TestCatchUpGoesOnWhenItsSendersDie`; with 4 GB on real
processes, [`TestCatchUpOutlivesItsSender`](catch-up.md)). If that key is in a service that is still moving in, or
in the group's own records, that one part is fetched again. It begins again from nothing only if:

- every follower that was up when the catch-up began has since restarted, or has been out of reach for 15 s. In a group of three, only one follower can send;
- it was reading a checkpoint that only one peer has, and that peer is lost. It reads such a checkpoint if the group commits nothing in its first second;
- a service's keys and values don't match the digest in the sender's own checkpoint. It then takes another peer (`TestAWrongStateDoesNotSpreadByCatchUp`).

While it runs, and for 40 s after, each follower keeps the files of the checkpoint that is being read. That is at most the
size of the state, if all of it is rewritten meanwhile.

### Replicas that diverge

**D50. Nothing that a diverged replica has done is believed.** Each replica keeps a hash of all that it has written, sent and answered. An answer, a call to another group, an acknowledgement, a step of
a move or an export leaves only once a majority has run its entry and got the same hash. A checkpoint is written only then too. So a minority that goes wrong, even in the same way, costs only time
(`TestADivergedLeaderGivesNoWrongAnswer`, `TestADivergedLeaderSendsNoWrongCall`, `TestALeaderAndAFollowerThatGoWrongAlikeAreOutvoted`). A group of one has no such check.

| if | then | tests |
|---|---|---|
| a replica is outvoted | it is rebuilt, and `status` reports it | `TestADivergedReplicaIsRebuiltAndSaysSo` |
| there is a tie | the group's calls wait, and both sides run the log again from their checkpoints | `TestSettlingADisputeKeepsTheSoundState` |
| they differ again | `status` [says so](../docs/runbook.md#a-disputed-state). Neither state is copied: the next replica to come breaks the tie by its own run | `TestADisputedStateIsNotCopied` |
| no replica gets the results that the log records, as on a build that computes differently | the group says so, erases nothing, and recovers on the right build | `TestAGroupOnAWrongBuildSaysSoAndRecoversOnTheRightOne` |
| only one replica in touch has a state | it gives its peers the last state that a majority had | `TestTheOnlyStateInTouchIsCopied`, `TestALoneStateIsCopiedOnlyAsFarAsAMajorityHasHadIt` |
| a move's copy is wrong all the same | its digest shows that. If a majority's copies are wrong, the move is aborted | |

No majority checks what a replica says of its own load and health, nor the lists that `status` shows while the registry is down.

## Wrong clocks

**D51.** Any number of clocks may be wrong, by any amount, and that costs only what this section says. `host/clients.go` shows without any clock that no call
runs twice, and `host/sessions/eras.go` extends that to calls with eras. Certificates are valid at any time.

Monotonic clocks measure how long outcomes are kept, a deferred reply's age, and the timeouts of moves. They also make a gateway that is cut off [stop calling a group](bugs/L34-a-retired-group-answers.md) before `retire --dead` returns.
They count the time for which a machine is suspended, but not a pause that a hypervisor hides from the kernel.

| what is wrong | what it costs | tests |
|---|---|---|
| any clocks, for under 20 s | nothing, unless the node restarts meanwhile | `TestABriefStepOfMostClocksCostsNothing` |
| any of the replicas' clocks, even all, while most gateways' are right | nothing, unless the whole group goes down meanwhile | `TestReplicasSmallStepsAndDriftCostNothing`, `TestAGroupTakesNoJumpOnItsReplicasWordAlone` (also in `e2e`), `TestThreeWrongClocksDoNotMisleadANewLeader`, `TestOneWrongClockIsOutvotedWithThreeReplicasDown` |
| a gateway's clock | it puts its own time on calls that have no identity. Those are refused until about 20 s after it is put right | `TestSeeds`, `TestOneSlowGatewayOfTwoDoesNotHoldAGroupBackAfterAnOutage` |
| most of a group's clocks and most of the gateways' together | the group takes the wrong time. Calls with right timestamps are refused until about 20 s after both are put right | `TestSeeds`, `TestALongStepOfMostClocksCostsOnlyTime`, `client`: `TestWrongClocksCostOnlyTime` |

**A group's time** goes on by its leaders' monotonic clocks. It changes only to a time that most of its replicas, and most
of the gateways that it hears, agree on. Half of those gateways are enough if all of its live replicas agree, or if the other half are far before the group's time. A new leader waits up to 3 s for
the nodes that could outvote a jump (`TestANewLeaderWaitsForTheClocksThatCouldOutvoteAJump`). That needs no registry.
A group that is made while it hears no gateway starts with its replicas' time.
A correction of up to 10 s needs only most of several gateways and one replica, or only most replicas if the gateways are further off than that.
A group follows a drift of its monotonic clocks if the wall clocks drift along: those of all its replicas or, with only one gateway, those of most.

**After an outage** a group takes back the time that it has lost, if the gateways that stayed up have measured that. It needs two of them, or one and a replica's clock
(`TestReplicasThatAreBehindByLessThanTheOutageDoNotHoldAGroupBack`). Otherwise it finds the time by such a jump (`TestAGroupFindsTheTimeAfterALongOutage`). It then stays behind
for as long as it hears no gateway, or most gateways' clocks are behind. So it does if most of its own are, unless those are far before the outage, and several gateways and one replica are right. Its timers are then late, and
calls are refused if it is more than a minute behind.

**Timestamps and deadlines** are judged by that time. While it is an hour behind, a call that was first sent an hour ago, and has never
run, may run, and a call may begin after its deadline. While it is ahead, calls with deadlines are rejected too soon.
After a jump forward, the group doesn't tell a call `expired` for being old by the new time, unless its client [withdraws](../docs/http.md#identities) it (`TestAfterAJumpOnlyAWithdrawnCallExpires`).

Three things can outlast a group's wrong time. `status` reports the wrong time while it lasts, and afterwards the services that have stayed ahead.

- **Services stay ahead,** since their time never goes back. Their timers have fired by the wrong time. Their time then runs 1/16 slow until it is right,
  so timers take that much longer (`TestAGroupFollowsAllClocksAndReportsACalendarThatIsAhead`).
- **Idle sessions are kept longer,** by as much as the clocks jumped or the whole group was down, up to a day.
- **A service may refuse fresh calls later,** if its group's clocks and its callers' were both ahead. It has then run calls with timestamps from the future, and must go on refusing their resends.
  - It keeps a watermark on disk for each idle session, which stops that session's resends and nobody else's calls (`TestFreshCallsAreServedOnceClocksAreRightAgain`). It has room for 300,000, or for 300 on nearly full disks.
  - If more sessions than that ended while the time was wrong, it keeps only the ranges of their timestamps (`TestAServiceWhoseMarksOverflowedServesOnceClocksAreRightAgain`).
    So if the clocks were a day ahead for an hour, then a day later, for an hour, fresh calls have timestamps that look like resends.
  - It then tells them apart by their [eras](../docs/http.md#eras) (`TestOnlyCallsWithErasAreServedAmongForgottenStamps`; `client`: `TestFreshCallsRunOnceAmongTheStampsThatAServiceHasForgotten`).
    The Go and TypeScript clients, the command line and gateways learn a recent era before a first attempt (`TestNoFreshCallExpiresAmongForgottenStampsWhateverIsLost`).
  - A fresh call whose identity has no era is then told `expired`, and doesn't run. One with the era 0, or an old one, is refused and given an era, and expires only if a fault loses that refusal.
