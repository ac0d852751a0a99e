# P14: where the documents promised less than the design asked

Older commits call this P11.

**How it showed.** A list of all promises found 15 places, W1 to W15, in which a document gave as a limit what is really a broken promise. Most became bugs with pages of their own.
These are the rest. The tests that are called open are in `internal/testing/sim/weakened_test.go`, and are expected to fail.

| | the limit | verdict |
|---|---|---|
| W1 | a third outcome, "ran, gave no reply" | faults no longer cause it; for the rest no fix is possible |
| W5 | an outcome is kept for 5 minutes | now until its room is needed; for the rest no fix is possible |
| W6 | a fourth outcome, `Lost` | mended; if the callee is destroyed too, no fix is possible |
| W10 | a live majority can wait for an operator | no fix is possible |
| W13 | `expired` for fresh calls after clocks were ahead | mended; if its marks overflow, no fix is possible for the time that the clocks showed |
| W11 | a frozen service waits for the registry | narrowed; for the rest no fix is possible |
| W15 | a move is aborted for want of room | no fix is possible |
| | a replica votes before its state has caught up | the other rule was tried, and stopped groups |

**W1.** An outage or a full mailbox used to turn a reply into this ([L17](L17-replies-that-were-changed.md), [L18](L18-deferred-reply-runs-out-in-an-outage.md)). What is left is a service that puts a reply
off and never gives it, or is deleted first. Its handler's writes and calls are committed, so a reject would be false, and only the service can make a reply. Waiting for ever is no outcome at all.
Only taking deferred replies out of the API would end it.

**W5.** A client that is cut off looks like one that has gone for good, and a client need never say that it has its outcome. On finite disks a service must in the end forget such outcomes, or refuse all new calls.
So some bound stays, and `expired` is true: the call doesn't run again, and its effects stay. But the bound is now one of space. After its 5 minutes an outcome goes to a shelf on disk
([`host/sessions/history.go`](../../internal/statemachine/host/sessions/history.go)), under its call's stamp, session and number. It no longer counts against new calls there, and outlasts its session. The oldest go when a service has 16 MiB of them, and
nearly all when the disks are low or the service is deleted. An outcome now names its call's stamp, so a late resend is never given that of a later session with the same name.
Tests: `TestAClientThatWasCutOffForLongStillGetsItsOutcome`, `TestAShelvedOutcomeMovesWithItsService`, and in `host` `TestAnUnacknowledgedOutcomeStaysUntilItsRoomIsNeeded` and
`TestALateResendIsNotTakenForACallOfTheNextSessionWithItsName`. It costs 9 bytes for each outcome, a second write of one that is never acknowledged, and up to 16 MiB more to store and to move (`entryFormat`, `savedFormat`).

**W6.** A resend to a deleted service of a dead group is now told `expired`, not "deleted" ([L22](L22-resend-to-a-lost-service.md)), and an outcome that still exists is waited for ([L15](L15-real-outcomes-became-lost.md)).
`Lost` now takes the destruction of a whole group. If that owned the callee, nothing is left that knows the outcome, and no fix is possible. If it was only passing the outcome on, the callee now has a copy, which it sends
when the caller inquires ([`host/calls/retained.go`](../../internal/statemachine/host/calls/retained.go)). Each call says up to which number its caller has had all outcomes, so most copies go before they reach the disk.
Tests: `TestAnOutcomeOutlivesTheGroupThatWasToPassItOn`, and in `host` `TestACalleeKeepsAnOutcomeUntilItsCallerHasIt` and `TestACallSaysWhichOutcomesItsCallerHasHad`.
With handlers that do nothing, a call between two services took 2.1 to 2.3 µs of CPU in place of 0.8 to 1.3 (three runs each, on a busy machine). Copies move with their service, and go through its mirror. Calls have a new field
(the protocol's version, `entryFormat`, `savedFormat`).

At first a callee kept at most 16 MiB of copies, and 16,384 for one caller, and none on full disks. Rejecting the calls that had no room for one was built and run, and not kept: behind one deferred call it rejected 13,615 of 30,000, and 24 of 40 whose replies had 1 MiB.
Now every outcome is copied, and no copy is dropped for its room. At those bounds the callee asks its caller which outcomes it lacks, and drops the rest. So beyond those bounds it has a few small copies for each caller, and about as many as were lately on their way, which streams and mailboxes limit.
Tests: `TestAnOutcomeThatItsCalleeHadNoRoomForOutlivesThatGroupToo`, and in `host` `TestCopiesAreDroppedOnlyOnTheirCallersWord`, `TestACallerSaysWhichOutcomesItLacks` and `TestACalleeOnFullDisksKeepsCopiesAndGivesNoLargeReply`.
It costs disk: an outcome that is on its way lies there twice, and moves with its callee, and small copies are made from the reserve. A group with under half of its reserve now rejects a service's call whose reply is over 4 KiB, as it does a client's.
There are two new kinds of message (the protocol's version, `entryFormat`, `savedFormat`).

*Attacked.* No way was found to drop a copy that its caller lacks. But the few small copies added up: on full disks, 1,000 callers that had each read 15 times 4 KiB left 59 MiB in the reserve, and the messages that would have freed it need space there too.
Now a callee on full disks asks however few the copies are, once it has 16 KiB of them, and any callee asks about the rest when an answer has freed some (`TestSmallCopiesDoNotUseUpTheReserve`). On full disks that may be two small messages for each call.

A deleted service kept no copies. Always carrying them into its new space was built and run first, and not kept: a service with 40 KB of copies that was deleted on full disks, while its caller was silent, still had
all of its space an hour later. Next they were carried over if that left clients' calls their part of the reserve (five sixteenths), and were left behind otherwise ([`host/deletion.go`](../../internal/statemachine/host/deletion.go)). A deleted service also copies the
outcomes that it gives from then on. Tests: `TestAnOutcomeOutlivesItsCalleesDelete` and `TestCopiesThatDoNotFitDoNotKeepADeleteFromFreeingSpace` in `host`, and `TestAnOutcomeThatARetiredGroupSwallowedIsSentAgainByADeletedService`.
`TestRetiringItsCalleesGroupsLosesNoOutcomeOnItsWayToAServiceThatKeepsMoving` reaches the doubts with callees that are destroyed.
It costs a second write of the copies at a delete, and their room until the callers have their outcomes. The same entries now leave another state (`entryFormat`, `savedFormat`).

*Attacked.* The sums held in 500 seeds of the twins with more deletes, shorter pages and fuller disks. But a move in a burial could make replicas differ ([S185](S185-a-move-of-a-deleted-service-made-replicas-differ.md)), and deletes in one entry counted on the same space ([S186](S186-deletes-counted-on-the-same-space.md)). Both are fixed.

That left a delete on disks that full. The store freed only whole spaces, so there either the copies went or the data stayed. Now it can drop ranges of a space ([`store/ranges.go`](../../internal/storage/store/ranges.go)), and no copy is left behind.
A deleted service whose copies don't fit is *stripped*: what it keeps is added up where it lies, a page at a time, and its data, shelves, timers and kept outcomes are dropped from around that. The checkpoint writes three deletions of ranges and one
empty key for it, and cuts large ranges out of the tables as it does a large space. The service is then buried as before, once its copies fit or have gone. A delete whose copies fit is as it was.

- Deleting the data key by key was not built. It writes before it frees, and frees only through a compaction, for which such disks have no space. For the same reason the bodies of kept outcomes now have a tag, and so a range, of their own.
- The cache is not searched for the dropped keys, since a deleted service never uses them. Scans jump over the ranges until the checkpoint is finished, and that leaves out their unwritten changes.
- Bulk reads merge the tables themselves, and don't understand deleted ranges. The empty key marks the space, and only such a space is read through Pebble. Nothing is stripped during a move, so increments needn't show it.

Tests: `TestAnOutcomeOutlivesItsCalleesDeleteOnFullDisks`, `TestCopiesThatDoNotFitDoNotKeepADeleteFromFreeingSpace`, `TestAStrippedServiceIsBuriedWhenItsCopiesHaveGone` and `TestTwinsAgreeOnServicesThatAreDeletedOnFullDisks` in `host`;
`TestADroppedRangeIsFreedOnAFullDisk` and `TestStoreMatchesModel` in `store`; and the story `TestALaterCallIsNotLeftWaitingByARetiredGroupThatComesBack`, which used to end in `Lost`. [Other tests had to change](../checking-changed-tests.md#stripped-services).

Few seeds of the simulation strip a service: 1 of 600, plain and wide, which all passed. So did 460 with a build that strips every deleted service, in 156 of which it did.

It costs space. The copies stay until their callers have their outcomes, so deleting a service that has little else frees little. Until the burial, a table that holds both kept and dropped keys is freed only by a compaction, and so are
the outcomes and copies that have ended. Meanwhile the service is swept every 2 s, and a move of it reads through the block cache. It changes `entryFormat`, `savedFormat` and the store's format, which had all been raised since the last release.

*Attacked.* On real processes with full disks, callees were deleted while their outcomes lay in a destroyed group, with power cuts, an old disk and a drain afterwards. Every outcome that was given was the true one, where the build before said `Lost`.
But a service that had moved in could free nothing when stripped, since each of its tables also held a kept key, and its group went on refusing all calls ([S281](S281-a-stripped-service-freed-nothing.md), mended in part).
And on full disks each small call made a callee, stripped or not, rewrite all the copies that its caller lacked, until the group had no quorum ([S280](S280-small-calls-rewrote-large-copies.md), fixed).

**W10.** Three that stayed up and two that restarted get exactly the same messages in two histories. In one, the other two are dead and all disks are current. In the other, the two that restarted have old disks, and
confirmed a call with the two that are merely cut off. Going on loses that call, with only a minority of bad disks. [The full argument](../limits-of-the-guarantees.md#recovery) covers any size.
Telling them apart takes a counter that can't be rolled back, a bound on delays, or an operator.

**W11.** A service that is frozen after the registry has gone down now thaws by itself. For one that was sealed first, [no fix is possible](P11-a-frozen-service-and-a-silent-registry.md) while the registry's versions say who may run it.

**W13.** A service that has forgotten a call with a stamp from the future can't tell its resend from a fresh call, and must refuse both. Its watermark refuses far more than those: every earlier stamp too.
Now it keeps a small mark on disk for each session that it forgets, and spans of stamps when those have no room. [L31](L31-a-full-pool-and-a-wrong-clock.md) has the fix, and what is left.

**W15.** Both are moves that can't finish, which must abort, and both leave the service running. A destination that has no memory for a service's records can't take it, any more than one with full disks
(`host`: `TestAMoveIsRefusedIfItsRecordsWouldOverfillTheDestination`). All the records of one group fit in an empty one, so the service can still move elsewhere. A writer that is faster than its copy is slowed until it
moves (`TestAWriterFasterThanTheCopyIsSlowedUntilItMoves`, `TestAMoveEndsWhateverTheRhythmOfItsServicesWrites`). So its backlog outgrows the limits when the link carries too little even for that. The source can then
only fill its disks, stop the service for as long as the link is bad, or abort (`TestAStuckMoveIsAbortedBeforeItsMirrorFillsTheDisk`).

**Voting before the state has caught up.** A vote says only "your log is as new as mine", and a restarted replica gives one once its *log* has caught up and it is admitted. It answers nothing, and counts toward no commit,
until its state has caught up too. The stricter rule was the first one built. With it, groups of 3, 5 and 7 that lost a leader while others fetched states waited for good, with a majority up, and 2 of 226 seeds failed
([recovery](../recovery.md#counting-in-elections-before-the-state-has-caught-up); `TestALeaderMayBeLostOnceTheLogsHaveCaughtUpAfterAPowerCut`). The [model](../consensus-model.md) finds no loss from the present rule.
After a power cut replicas vote before even their logs have caught up. There no fix is possible: nobody is left to catch up from, so nobody would ever vote. By default that election waits for [every replica](L6-old-disks-in-a-power-cut.md).

**The documents also disagreed.** security.md said that a service can't hold up its group, while overload.md lists how it can. promises.md gave a restart 3 s without the conditions that guarantees.md has.
Each now says what the other does. Those are corrections of the text: the waits themselves are as they were.

**Attacked.** W5 and W6 were both broken in a corner, and are mended.

- Random resends among jumps of the clock, full disks, restarts, a delete and names that are used again ran no call twice, and none after `expired` (1,000 seeds of `host`'s `TestRandomResendsRunOnceAndGetOnlyTheirOwnOutcomes`).
  But in a tenth of the seeds a late call that had never run, so that no mark covered it, got the outcome of the next session with its name. A stamp that is over 5 minutes from the outcome's is now told `expired`
  (`TestALateCallThatNeverRanIsNotGivenTheOutcomeOfTheNextSessionWithItsName`).
- A caller whose calls an inquiry had rejected was never asked for its consent again, so its last copies stayed for ever, and could take all the room for those of other callers. It is asked now, and only its record stays
  (`TestTheCopiesForACallerWhoseCallsWereSkippedAreFreed`). That record has one more byte (`savedFormat`). The twins now count copies, shelves and marks against the space, through their moves, and demand that every copy goes in the end.

One subject can still push the outcomes of others off a service's shelf, once those have had their 5 minutes.

**Attacked again.** The rule for distant stamps held in 300 seeds of the random resends. By reading, the Go client and the gateway give a number a new stamp only when no earlier attempt can run. The record of a caller whose calls were skipped
was read, and ran in 70 new seeds of the twins. Nothing was found.

**Found by** the independent reviews of `f65167d`.
