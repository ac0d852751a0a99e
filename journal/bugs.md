# Bugs found

Regression tests are stories in `internal/testing/sim` unless a package is named. Stories are kept and not seeds,
because what a seed does changes with the code.

| found by | what went wrong | fix | test |
|---|---|---|---|
| the first seed | A new leader reset a peer's progress with several changes at once. Raft took that for a joint configuration, and panicked at the second peer. | One change at a time, with a stand-in voter so that the quorum is never smaller. | every story |
| replaying seeds twice | A checkpoint listed early calls in a map's order, so a catch-up's pages differed from run to run. No answer was wrong, but 5 of 64 seeds didn't replay. | Sorted. | `TestASeedReplaysExactly` |
| 5 seeds in 1,248 | A source's leader diverged and was replaced in mid-move, so the seal matched no copy. The destination said Prepared all the same, the registry committed, and every replica of the destination waited for ever for a peer's state. | A leader whose own copy doesn't match keeps Prepared back, so the move is aborted. | `TestASealThatMatchesNoCopyAbortsTheMove` |
| 2 of those 5, after that fix | Replicas that lacked a copy were not admitted after a restart, and without them the abort that would free them could not be committed. | Admission needs a state, not a copy. | `TestAGroupWhoseCopiesAreAllBadSurvivesAPowerCut` |
| 1 seed in 9,309 | A leader that was keeping Prepared back was itself rebuilt, forgot why, and sent it. | It also keeps it back while it has no state. | none: checked by replaying that seed with the fix alone. The story written for it found the next bug instead |
| that story | A leader with no state handed over only to a follower that lacked no copy. When all lacked one, each side waited for the other. | It gives way to any follower with a state. | `TestALeaderWithNoStateGivesWayToFollowersThatLackACopy` |
| a seed that waited for a reply | A nearly full disk stopped the handlers of outcomes and timers, which come only once, so they were lost. The simulation at first excused this. | Outcomes may use the reserve, and timers are put off. The excuse is gone. | the seeds: `member.Failed` |
| real processes | A replica that missed a copy while it caught up had to begin again, for as long as moves arrived. | A fresher state, and arrivals wait for a replica that is rebuilt twice running. | `TestCatchUpEndsThoughItIsSlowerThanMovesArrive` |
| a story, after that fix | Asking for a fresher state made every interrupted catch-up begin again. | Not when one is half fetched. | `TestCatchUpResumesWhereItWasInterrupted` |
| real processes | Laggards and a minority of rewound replicas outvoted a paused replica that alone had committed entries. 9,309 seeds had not found it. | Old disks are relied on to be few only after a majority has restarted. | `TestAMinorityOfOldDisksDoesNotOutvoteAPausedReplica`, and the fault "last holder out of touch" |
| 1 seed in 9,309 | In a group of 3, one replica diverged while another was behind the log. That one fetched the diverged state, which then was the majority's. | A state is served only once most of the replicas that have one share it, and a tie waits and is reported. One case remains: the only state in touch is copied unchecked (`journal/disputed-states.md`). At first the simulation was narrowed instead, and that is undone. | `TestADisputedStateIsNotCopied`, `TestTheOnlyStateInTouchIsCopied` |
| real processes, 1 call in 144,975 | A request was refused as a gap, and had run. The router counted refusals against attempts, so a stale or repeated one closed an attempt that was alive. The simulation can't see this: its network repeats frames, so its routers refuse nothing that they have sent. | A refusal names its attempt, and closes only that one, once. | `internal/gateway/router`: `TestARefusalThatComesTwiceClosesOneAttempt`, `TestARefusalOfAnEarlierLifeOnlyTeachesTheRoute` |
| a review, then a story | A replica that only fetched a state counted as restarted. With three bad disks that made a majority, so the rule for power cuts applied, and a paused replica's committed entries were lost. | One that has counted since its process started is still believed in elections and fences. | `TestAReplicaThatIsBeingRebuiltDoesNotMakeAPowerCut` |
| a review | Only a stream's backlog held large replies back. A service that called itself could fill its mailbox with gigabytes, on every replica and again at each replay. | A large reply also needs room in the mailbox of a caller in the same group. | `internal/statemachine/host`: `TestLargeRepliesDoNotPileUpInAMailbox` |
| a review | A move could commit to a group that was being sent only its own rows. A service that had called a newer one would then have stopped all of that group's replicas for good. | The rows that it missed go first. | `internal/statemachine/registry`: `TestAGroupLearnsTheRowsThatItMissedBeforeItIsGivenAService` |
| a review | A flipped bit in an arriving copy made a replica set its whole state aside. On all replicas at once, it ended the group. | A copy has tables of its own, and is erased alone. | `TestACopyThatIsDamagedOnAllReplicasCostsNothingElse` |
| a review | Verification read only a copy's pairs, and only once. Damage to a filter, or during a pause, was found after the commit. | Every block is checked, and again while the copy waits. | the same, and `store`: `TestDamageToACopyCostsOnlyThatCopy` |
| a review | A damaged state was deleted at the first page of its replacement, and gave way to that unfinished replacement if it was damaged too. | It goes when the replacement is whole, or lacks room. | `TestADamagedStateIsKeptUntilItsReplacementIsWhole` |
| a review | A damaged state, kept in case it is the last copy, was deleted as soon as the catch-up began. | It goes when a peer serves the first page. | `TestADamagedStateIsKeptUntilAPeerServesAnother` |
| a review | A question that came upon a bad block was answered as if the store were empty. | It gets an error. | `internal/statemachine/machine`: `TestAStoreThatHasFailedGivesNoAnswer` |
| a review | Each call held in a freeze kept its whole log entry in memory. | Held calls are copied. | none: it changes no answer |
| a review | A replica that fetched a move's copy late was ahead of the first check of digests, was taken to have a bad copy, and needed the whole group's state. | It goes on applying changes, and the seal decides. | `TestACopyThatIsFetchedLateNeedsNoRebuild` |
| a review | A slow caller could be sent gigabytes of replies from other groups. | A large reply to a full mailbox becomes "ran, gave no reply". | `internal/statemachine/host`: `TestALargeReplyToAFullMailboxBecomesNoReply` |
| 1 seed in 20,000 | Only the replica that had been asked for its state knew of a dispute. When it fell silent, the diverged one was copied unchecked. | Whoever finds a difference tells the other side. | `TestADisputeThatOnlyTheSoundSideFoundBindsBoth` |
| separate machines | A slowed service paid for rewriting keys that were already in its journal, so its callers waited for minutes. | It pays for new keys only. | `internal/statemachine/host`: `TestASlowedServicePaysOnlyForKeysThatLengthenTheJournal` |
| real processes, on a disk that filled | A timer that a full disk had put off was overtaken by a later one, which it would have cancelled. | All of that service's timers wait. | `internal/statemachine/host`: `TestATimerThatAFullDiskPutsOffIsNotOvertaken` |
| reading, while dividing the ring of turns | A service that froze with calls waiting kept its place in the ring, but not through a restart. After an abort, replicas could have run calls in different orders. It was never seen. | It leaves the ring when it freezes. | none of its own: the seeds compare traces |
| a story | A leader took a follower that had only been *asked* something by another group to be able to reach it. Across a one-way cut the lead went round every 2 s. | Only an answer counts. | none of its own: `TestAStaleCallIsNotForwardedInACircle` showed it |
| the outside check | After `last-holder`, most of a destination's replicas fetched a copy late, and were ahead of the one check of digests. No majority could confirm it, so they stayed unready, and gave nobody their state, until the move aborted after 30 s. | The source repeats a check that has no answer. | `TestAMoveGoesOnThoughItsMajorityNeedsACopyThatWasFetchedLate` |
| the outside check | A replica with no state told a catch-up that one was on its way, and was waited for for 3 s. With five such peers, reaching the one that had a state took 15 s. | It sends the catch-up on at once. | `internal/replica/transfer`: `TestAReplicaWithNoStateToGiveKeepsNobodyWaiting` |
| reading, after the crews were built | A service with long handlers that was alone in its crew sat out its debt at no cost, and ran in every entry. Neighbours in other crews got 2% of the core. | Turns sat out count against the crew's budget. | `internal/statemachine/host`: `TestLongHandlersGetNoMoreThanTheirShareFromAnotherShard` |
| the steady run of the outside check | A majority that fetched a copy late could not match the one check of digests, and a peer with no state kept a catch-up waiting. Each cost 15 to 30 s. | The check is repeated, and such a peer refuses at once. | see [outside-check](outside-check.md) |
| 1 seed in 10,000 | A replica whose log had been damaged said that it was ready before its disk said that it had healed. A power cut undid that, a second disk was lost, and the group waited for ever. | It counts only after that flush. | `TestAReplicaIsNotReadyUntilItsDiskSaysThatItHasHealed` |
| 2 seeds in 20,000 | After a power cut the only two states were one entry apart, and the one ahead had forgotten its earlier traces. Neither could be vouched for, so neither was served, and the group waited for ever. | A checkpoint keeps the last 256 traces. | `TestTwoStatesOneEntryApartCanVouchForEachOther` |
| real processes | Replacing a machine was refused, because the other replicas were asked once, 40 ms after it was killed, and three weren't ready. It had been the leader. | They are asked for up to 5 s. | `internal/node/localgrid`: `TestAReplacementWaitsOutAnElection` |
| reading, then a story | Three of seven returned from a cut and were told to fetch a state as of the leader's commit index. The leader died before the other three heard of that commit. They were too few to commit anything, so they never applied the entry, and the group waited for ever with six replicas up. | Followers tell the leader what they know to be committed. That replaces the 256 traces in a checkpoint. | `TestACommitThatOnlyReplicasWithoutAStateKnowIsShared`, `TestTwoStatesOneEntryApartCanVouchForEachOther` |
| real processes | Four of seven clocks were an hour ahead for 3 s. The group's time could not go back, so every fresh call was `expired`. The simulation hid that: it healed by putting all clocks forward. | [Steady time and wall time](wrong-clocks.md). | `TestABriefStepOfMostClocksCostsNothing`, `TestALongStepOfMostClocksCostsOnlyTime` |
| real processes | With three of seven replicas down, the "median" of the clocks was the slowest, and the dead replicas' last readings still counted. | The median of those that are heard from. | `TestOneWrongClockIsOutvotedWithThreeReplicasDown` |
| real processes | One cut link between a leader and a gateway made the group unavailable there for as long as it lasted. | [A relay](a-cut-from-a-gateway.md). | `TestTheOnlyGatewayReachesLeadersThroughTheirFollowers` |
| replaying seeds twice | A store whose tables were all overwritten could open, and a goroutine of Pebble's then found the damage at a moment of its own. One seed gave three different logs in six runs. | Every table's properties are read when the store opens. | `TestASeedReplaysExactly` |
| writing the model of consensus | An acknowledgement that a replica gave while it was recovering counted in full, if it arrived after the news that the replica had been admitted. With one old disk, a leader that had been replaced committed an entry, and replicas diverged. A vote could be raised in the same way. | Such a message is dropped. | `TestAnAcknowledgementFromBeforeAdmissionCommitsNothing` |
| the same | Restarts one after another, with a majority up throughout, added up to a power cut for a replaced leader's fence. It then admitted a replica with an old disk. | A life that doesn't count holds no fence that is older than its own. | `TestRestartsOneAfterAnotherDoNotMakeAPowerCut` |
| the same | They added up in an election too, if its requests were delayed across the restarts, and a term had two leaders. | Such a life votes only on a request that is addressed to it. | `internal/replica/consensus`: `TestARecoveringReplicaVotesOnlyOnARequestForItsPresentLife` |
| the same | A vote was addressed when its flush ended. If the candidate had come back with an older log by then, its new life got the vote. | A vote goes to the life that asked, or to nobody. | `internal/replica/consensus`: `TestAVoteIsNotSentToALaterLifeOfTheCandidate` |
| `two-down`, on real processes | A stream whose window was full was never sent again, and slices or calls that a leader had no room for waited for timers. | The sender polls, and the receiver asks or refuses. | `internal/testing/sim/streams_test.go` |
| the same | After an outage of more than 10 s, a session's lowest number was at the back of the router's queue, and the session crawled for minutes. | The router keeps a session's calls in order. | `internal/gateway/router`: `TestACallThatIsSentAgainGoesBeforeHigherNumbers` |
| the same | Opening the store waited for a compaction, which is paced to be slow. A restarted group was down for 10 s and more. | None starts until the store is open. | `internal/storage/store`: `TestOpenDoesNotWaitForACompactionThatIsDue` |
| a real Prometheus | A group whose replicas were all dead paged nobody, since the rules read only its own metrics. A stuck stream or a frozen service left its group `healthy`. | The gateways [judge health](health.md), and the rules read that. | `deploy`: `TestTheAlertsPageForRealFailuresAndNothingElse` |
| real processes | Calls that were rejected for a nearly full disk still passed through the log, and compactions and copies heeded no limit. The disks filled, the store failed, and opening it again panicked. Outcomes and deferred replies could write without bound too. | A reserve, and a rank for every writer: see [full-disks](full-disks.md). | `internal/testing/e2e/fulldisk`; `TestAGroupWithNoFreeByteGivesAServiceAway`; `internal/statemachine/host`: `TestOutcomesWaitForDiskSpaceAndAreNotLost` |
| up to 28 seeds in 300, with drawn limits | Calls that waited for a lower number of their session counted toward the limits on mailboxes. Once they had filled one, that number was refused, for as long as they were resent. | They get less than half of each limit. Further ones are told at once that there is a gap. | `internal/statemachine/host`: `TestEarlyCallsLeaveRoomForTheOneThatTheyWaitFor` |
| 1 seed in 400, with a machine lost | Replicas campaigned only at their ticks. With a spread of one tick, four that had started together split their votes for ever. | A campaign has its own timer. | `TestReplicasWhoseTicksCoincideDoNotSplitTheirVotesForEver` |
| 2 seeds in 935, with a machine lost | Each request for votes put off the hearer's own campaign. A deaf replica never stopped asking, so nobody else stood. | A campaign is put off only once. | `TestADeafCandidateDoesNotKeepTheOthersFromStanding` |
| 1 seed in 935, with drawn limits | A leader held entries back for followers that had applied them and not yet said so. With a small limit on their lag, it made a few entries for each report. | The limit counts from the next index at which they report. | `TestFollowersThatHaveNotYetReportedHoldNoEntryBack` |
| 1 seed in 240, with drawn limits | A move that was ready to freeze wrote its service's clock in every entry, though it had a backlog. On a slow link that alone outran the link, and the slowed service ran nothing until the move was aborted. | It gets ready only when the backlog can be sent. | `TestAMoveDoesNotAddToItsOwnBacklog` |
| 1 seed, with drawn limits | A gateway doubled its pause toward a crowded service after each portion that brought no outcome, also when the service had room and had only found the call early. With a mailbox of one call and sessions spread over two gateways, 147 of 480 calls ended in a minute. | The pause grows only while the service takes nothing from its mailbox. All 480 end in 16 s. | `TestEarlyCallsDoNotSlowTheGatewaysOfACrowdedService` |
| 1 seed, with a machine lost | A replica with an old disk counted as caught up once it was within 256 entries of its log. One of those needed the copy of a service that had moved in, which the source had freed. A second replica had missed that copy, so when the third was lost, both waited for a state. | A replica counts only once it has applied all that was committed when it was admitted. | `TestAnOldDiskDoesNotCountWhileItLacksAServiceThatMovedIn` |
| a test of the store, with pages from three replicas | A key that was made and deleted between two checkpoints of one replica left no deletion there, though a copy could have it from another replica's checkpoint. So could a record that the host holds back. The copy then failed its verification. | Deletions in a tracked space are always written. | `internal/storage/store`: `TestRoundsFromSeveralReplicasAddUpToTheSource` |
| 6 seeds in 300 | The same, for a key that the cache already held as absent. Such a move only aborts, so seeds now also fail on any wrong digest that no divergence explains. | The same. | `TestSeeds` |
| a second reader | Neighbours' calls could keep the stream to a destination full, so that a mirror sent nothing, and its service was stopped until the move was aborted. | Each move has a small window of its own. | `TestANeighbourThatFillsTheStreamDoesNotStarveAMove` |
| the outside check | While streams filled a restarted leader's queue, all clients were refused. | Their share is counted apart, and small calls may pass large ones. | the outside check's `restart-two` |
| 1 seed in 5,250 | A diverged leader of the source announced its own digest, so most copies failed verification. The move waited 30 s for the registry's timeout, and until then those replicas counted for no other move and gave no peer their state. | The destination asks for the abort as soon as no majority can verify. | `TestAMoveWhoseCopiesFailVerificationAbortsAtOnce` |
| 1 seed in 5,250, with drawn limits | A follower that had no room for a transcript dropped it, and went on waiting for it for as long as the scribe sent later ones. One that was catching up applied nothing while the load lasted. | It waits for no entry that the scribe has got past. | `TestAFollowerDoesNotWaitForATranscriptThatItHadNoRoomFor` |
| 1 seed in 5,250, with small pages | Pages were sized by the shortest round trip ever seen, though most took ten times as long. A move that named 64 KiB a second was copied at 10, and took a minute. | A move that names a rate sizes each page by the last round trip. | `TestAMoveReachesTheRateThatItNames` |
| 1 seed in 10,240, with drawn limits | Getting ready to freeze wrote one small batch, which took the last room in the window, so the seal had to wait. When room came the same happened again, until the move was aborted. | The seal needs no room of its own. | `TestAMoveFreezesThoughItsLastBatchFillsTheWindow` |
| 2 seeds in 37,546 | A replica that had stayed up while its group was down brought a steady time that was ahead by the outage. The leader took it, so outcomes expired that were under a second old, and a resend was told `expired`. | A leader goes on only from the time of the last term that stamped an entry, and never sets its clock afterwards. | `TestAReplicaThatOutlastedAnOutageDoesNotExpireNewOutcomes` |
| 2 seeds in 37,546, with drawn limits | A follower that was catching up was sent its entries in batches. With room for one append in flight it got one entry every 20 ms, fell behind the leader's log, and began again for as long as the load lasted. | Committed entries are never held back. | `TestAFollowerThatIsBehindIsNotSentItsEntriesInBatches` |
| 1 seed in 37,546, with machines lost | A replica that could send but not hear kept asking for votes, so its leader took it to be live. Each move to its group waited twice for it, 10 s each time. | A replica that has campaigned is not live until it answers. | `TestAMoveDoesNotWaitForADeafReplica` |
| 1 seed in 37,546 | A pause of the whole grid counted toward the 2 minutes that a source gives a move, which was then aborted. | As at the registry, only time in which the group runs is counted. | `TestTimeInWhichItsSourceDidNotRunDoesNotAbortAMove` |
| 1 seed in 38,010, with drawn limits | A source sent empty batches faster than its stream carried them, so the seal waited 20 s behind them, and each move was aborted. | It sends none while it has anything unacknowledged. | `TestEmptyBatchesDoNotPileUpAheadOfTheSeal` |
| 2 seeds in 38,010 | In a group of three, the only replica with a state lacked a move's copy. It gave its state to nobody until the move had ended, which took a commit, which took a second state. The group waited for ever. | If too few have a state to commit, it gives its own, unless the move has been sealed. | `TestTheOnlyStateIsCopiedThoughItLacksACopy` |
| 1 seed in 21,000, with drawn limits | Resends lengthened a leader's queue faster than it drained. Its refusals then came after their attempts had been given up, so no call ended, and the resends went on. | A call is not resent while its group is refusing older attempts that were given up. | `TestACallIsNotResentWhileAttemptsThatWereGivenUpAreBeingRefused` |
| 1 seed in 21,000, with drawn limits | A copy was verified in steps of one page, however small, and each step waited for its lane. | Steps are lengthened if there would be over 1,024. | `TestACopyOfManySmallPagesIsVerifiedInFewSteps` |
| a review | A replay that began while the log was being read could ask for a copy, but no frame was delivered until the log was open. After 5 s the replica gave up a good copy. | Nothing is fetched until the log is open. | `TestNoCopyIsGivenUpBeforeTheLogIsOpen` |
| a review | Replicas that lacked an arriving service's copy counted toward commits, and dropped their states at the takeover. So did a holder that fell behind the log. One lost disk, or cut links alone, could leave a group with no state. | No log is cut beyond what a majority has applied, no newer state is given up, and the source keeps its copy until then. | `TestAMoveSurvivesOneLostDiskWhileOtherHoldersLag`, `TestCutsAloneDoNotLeaveAGroupWithoutAState` |
| a user, on full disks | A replica that could not write a checkpoint took no more entries, and kept its state after the group had shrunk. With three such, one restart stopped a group of seven. | It erases its state once that is older than the stable index. [full-disks.md](full-disks.md#a-replica-that-stayed-full) has this and eight more causes. | `TestAFullMinorityDoesNotKeepARestartedPeerOut`, `TestAStarvedReplicaOfAQuietGroupErasesItsState`, `e2e/fulldisk` |
| a user, on full disks | A wiped replica could not make its folders or its store, and exited or stopped again and again. | It waits, and `status` says why. | `e2e/fulldisk`: `TestAWipedReplicaOnAFullDiskWaitsAndSaysWhy` |
| disks of 8 GiB | A catch-up went on fetching a service that had been deleted, for 51 s. | It begins again when a new image is far smaller than the rest of the old. | `TestACatchUpDropsItsImageOnceTheGroupHasShrunk` |
| a test on a busy machine | A restart in the middle of a catch-up gave the old state's space away, and doubled the reserve. | The space is held until the replica has caught up. | `diskspace`: `TestHeldSpaceOutlastsARestartAndCanBeWritten` |
| a test on a busy machine | One full replica and a moment's silence of another had calls rejected. | The leader waits up to 5 s for the silent one. | `TestAShortSilenceBesideAFullReplicaHasNoCallRejected` |
| real processes | Four of seven clocks were two days fast for 35 s. The group followed them, its services' time stayed ahead for a month, and `status` said healthy. | A large jump needs the gateways' clocks too, and `status` reports a group's or a service's wrong time: see [wrong-clocks](wrong-clocks.md#a-jump-needs-the-gateways). | `TestAGroupTakesNoJumpOnItsReplicasWordAlone`, here and in `internal/testing/e2e` |
| a review | Three wrong clocks of seven did the same, if they were among the first four that a new leader heard from. | The same. | `TestThreeWrongClocksDoNotMisleadANewLeader` |
| a review | A wiped replica that restarted before it had caught up passed for an old disk. Two of those and a power cut could elect a leader without a confirmed call. | Its log is marked as damaged until it has caught up. | `TestAWipedReplicaStillKnowsThatAfterARestart`; `internal/replica/consensus`: `TestTheModelFindsPastBugs` |
| real processes | `delete a b c` on a dead group sent the first deletion again, was refused because it had been saved, and skipped the rest. `upgrade` also stopped at its first error. | Every address is tried, and a deletion that is saved is a success. | `internal/testing/e2e`: `TestEveryAddressOfACommandIsTried` |
| a story, after an unrelated change | A full replica erased a state that was smaller than its log. It kept the log's freed segments as spares, which don't count as space, so it took no entries and a restarted peer was never admitted. | While it is refused entries, it keeps one spare. | `TestAFullMinorityDoesNotKeepARestartedPeerOut` |
| a script | After a pause of 10 s, a leader's answers to duplicates counted as silence, and resends more than doubled its backlog. | Any answer counts, and an old backlog begins with a small window: see [backlog-at-the-gateway](backlog-at-the-gateway.md). | `internal/gateway/router`: `TestABacklogDrainsAfterAPauseWithNoRefusal` |
| a review | Two tokens could take all of a gateway's room, and every other token was then refused. | Tokens share it as an `admission.Pool`. | `internal/gateway`: `TestTokensThatFillTheGatewayLeaveRoomForAnother` |
| a story, with 3 seeds of 60 | After a power cut that cost one machine of five, two replicas gave up their states before they had counted. Their new lives were never admitted, and the group waited for `trust-disks`. | A recovering replica keeps its life, and counts in elections once it is admitted: see [recovery](recovery.md#counting-in-elections-before-the-state-has-caught-up). | `TestAPowerCutIsOutlivedByReplicasThatMustThenFetchAState`, `TestALeaderMayBeLostOnceTheLogsHaveCaughtUpAfterAPowerCut` |
| a seed | A destination refused a move after a checkpoint had counted its held writes. Its next checkpoint panicked. | The count is cleared with the writes. | `host`: `TestAnArrivalThatIsRefusedBetweenTwoCheckpointsIsSaved` |
| a story, after an unrelated change | A restarted group jumped two days on the word of the first gateway that it heard, though the other's clock was right. | A new leader waits for the nodes that could outvote a jump: see [wrong-clocks](wrong-clocks.md#a-jump-needs-the-gateways). | `TestANewLeaderWaitsForTheClocksThatCouldOutvoteAJump` |
| a seed, with drawn limits | A move whose window was full waited for each acknowledgement to be delayed at both ends, 24 ms in all. With a window of 1 KiB it sent 41 kB/s, and its backlog of 2.6 MB took over a minute. The delay grows with the number of groups. | An acknowledgement of half a window is sent and logged at once. That seed then sent 147 kB/s. | `TestAMoveWithAFullWindowDoesNotWaitForDelayedAcknowledgements` |
| a review of changed tests | With the lobby went its rule that one client is let in each second. A service with many stuck calls served no client for as long as another service kept its mailbox, or its callee's, long. | It begins a client's call after each `LongestHold`. | `host`: `TestALastingBacklogStillLetsAClientInEachSecond`, `TestAFloodedServiceWithStuckCallsStillLetsAClientInEachSecond` |
| the same review | A large reply to a full mailbox in the same group was no longer refused in its handler. Of 200 calls, 136 ran and then lost their replies. The test looked only at memory. | It is refused again, once the caller's mailbox is over its share. | `host`: `TestLargeRepliesDoNotPileUpInAMailbox` |
| a hostile service | When services with full mailboxes moved away, their forwarded calls made the stream long, and their neighbours' calls to that group were refused. A stream that was only slow also counted as stalled, which ended the holding back of its heavy senders. | Only a group that acknowledges nothing is stalled, and toward any other only the callers that have much unanswered are refused. | `host`: `TestALongStreamRefusesSmallCallersOnlyOnceItsGroupIsSilent`; `e2e/hostile`: `TestBreeders` |
| a hostile service | One handler could set 3 MB of timers within its reserve of 16 KiB. 800 services took a replica to 4.6 GiB. | The timers that a handler has set, and the growth of one that it replaces, count at once. | `host`: `TestTheTimersOfOneHandlerCountAgainstTheShare` |
| a hostile client | Resends of calls with replies of 1 MiB kept the router's lane copying, and other clients waited up to 40 s. | A pipeline's own goroutine copies large outcomes. | `e2e/hostile`: `TestResends` prints the waits |
| a user, on overload | Scans over deleted keys, rollbacks, resends, acknowledgements, sweeps and deletions took seconds and were charged almost nothing. Deferred replies got past the limit on saved outcomes. | Each has a price, and is done in steps: see [charges](charges.md). | `host`: `charges_test.go`; `store`: `TestADeletedKeyIsSteppedOverOnlyOnce` |
| a user, on overload | A service that burnt its fuel ran in every entry, so its neighbours waited for several of its handlers. | Short entries follow a long one. | `host`: `TestSlowServicesRunOneAtATimeWithShortEntriesBetween` |
| the search for attacks | Reads of absent keys grew the cache's index by hundreds of MiB, outside any budget. | It is inside the cache's, and shrinks. | `store`: `TestTheIndexOfTinyRecordsStaysWithinTheBudget` |
| a hostile client | A leader's link to a gateway filled with large answers, and other services' answers were dropped with them and came 8 s late. | Large answers have their own frames, and small frames have more room: see [hostile-services](hostile-services.md). | `e2e/hostile`: `TestResends` prints the waits |
| the check from outside | After a restart under load, accepted calls were shed: what other groups had held for one service exceeded its share. | Memory is lent for them while a quarter of the pool is free. | `host`: `TestWhatFiveGroupsMayHoldForOneServiceIsNotShed` |
| seed 3302483 on `cfe9bb2` | A follower with a full log answered each append, and the leader sent a window of appends for each answer: 320 million events in 3 simulated seconds. | It answers one in each tick. | that seed then takes 275,000 events; `consensus`: `TestAFullLogAnswersOneAppendInEachTick` |
| `e2e/fulldisk`, 2 runs of 210 | The log that was kept for a full replica, and an image for a catch-up that could not fit, filled its healthy peers' disks until writes were rejected. | Both give way before growth does, and such a catch-up is not begun: see [full-disks](full-disks.md#a-full-replica-that-filled-its-peers-disks). | `sim`: `TestAFullReplicaBeginsNoCatchUpThatCannotFit` |
| the check from outside, seed 52734 | A reply that had been put off went only to the gateway that had last resent its call. A client at another gateway waited 8 s, as it did if the reply was lost. | It goes to all gateways once two have asked, and a gateway counts its answers: see [backlog-at-the-gateway](backlog-at-the-gateway.md#replies-that-miss-their-gateway). | `sim`: `answers_test.go` |
| a second reading of the guarantees | Erasing a damaged copy counted as a restart. With one replica of seven dead and three damaged copies, the group waited for an operator. | A process remembers where its log ended: see [damaged-copies](damaged-copies.md#a-repair-is-no-restart). | `TestADamagedCopyBesideADeadMinorityCostsOnlyThatCopy` |
| the check from outside | On full disks a handler's call, or a large reply that it had put off, was refused with "no room for another unanswered call". An outcome's handler that went on after that lost its call. | Both stop the handler and name the disks, as a write does. An outcome or a timer then waits for space. | `e2e/fulldisk`: `TestACallThatFullDisksRefuseSaysSo`; `host`: `TestAFullDiskStopsAHandlerThatCallsOrRepliesAndSaysWhy` |
| a story that failed 12 runs of 60 on busy cores | The story's own fault: it damaged tables that a compaction had read already, so one replica went on with a sound copy. A compaction was running in all 12. | The fault waits for Pebble's compactions, and holds them meanwhile. None of 60 runs fails. | `sim`: `TestACopyThatIsDamagedOnAllReplicasCostsNothingElse` |
| seed 7320263 | A service has a reserve for each kind of record, but a destination with no room allowed for only one. It refused a move for "0 KiB" of records. | It allows for all five, and gives the size in bytes. A seed excuses the refusal only beyond them, and with a lowered limit. | `sim`: `TestAServiceWithinItsReservesMovesToAGroupWithNoMemoryForRecords` |
| the check from outside, seeds 61017 and 61018 | `status` called the grid healthy while an overloaded service's calls waited 10 and 21 s at the gateways. | Waits of 5 s at any gateway, in a mailbox or in a stream make the group `degraded`: see [health](health.md#calls-that-wait-long). | `client`: `TestStatusNamesAServiceWhoseCallsWaitAtAnotherGateway`; `router`: `TestProbesTellOfCallsThatWaitLong`; `health`: `TestJudge` |
| seed 9013806 | A leader that was denied CPU time handed over to a replica that lacked a copy, which handed back. Each new leader reported progress, so a move that could not be verified was never aborted. | A successor must have the copies. `TestALeaderThatIsDeniedCPUTimeDoesNotHandOverToOneThatLacksACopy` |
| the check from outside, seed 75511 | A source kept its old copies for 35 s for a destination's absent replicas, though that filled its own disks, and it rejected 233 calls. | Released copies are freed at once when the disks are low. `TestALowDiskKeepsOnlyTheOldCopiesThatADestinationMayDependOn` |
| a Go service that sold a seat twice, and generated functions | The engine compiled nine patterns of instructions wrongly, alike on every replica. | The rewriter emits other code for each: see [miscompiles](miscompiles.md). | `sandbox`: `TestASeatIsSoldOnce`; `rewrite`: `TestDetours` |
| replaying a log on a corrected compiler | All replicas took themselves to have diverged, and could erase a sound state or checkpoint a wrong one. | See [a-wrong-build](a-wrong-build.md). | `sim`: `TestReplicasOnAWrongBuildDoNotVerifyEachOther` |
| a wide seed | A service with no memory for an early call answered `gap`, though it had no record of the session. Its client went on resending. | It answers `unknown_session` if the client has had an outcome of that session. | `host`: `TestACallThatCannotWaitIsToldThatItsSessionIsUnknown` |
| seed 33 | A replica that was about to compile a module ran an entry that dropped it. Its tasks change only with the commit, so it took the missing code for damage, and stopped. | The loader asks the state, and not the tasks. | `sim`: `TestAModuleMayBeDroppedByAnEntryThatIsNotYetCommitted` |
| wide seed 940092 | A revived service took the present time, though clocks had been ahead and its data had later ones. | It takes its time from the backup, if that is later. | `sim`: `TestARevivedServicesTimeIsNotBehindItsData` |
