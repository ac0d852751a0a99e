# P11: where the documents promised less than the design asked

**How it showed.** A list of all promises found 15 places, W1 to W15, in which a document gave as a limit what is really a broken promise. Most became bugs with pages of their own.
These are the rest. The tests that are called open are in `internal/sim/weakened_test.go`, and are expected to fail. None of the fixes that are left has been tried.

| | the limit | verdict |
|---|---|---|
| W1 | a third outcome, "ran, gave no reply" | faults no longer cause it; for the rest no fix is possible |
| W5 | an outcome is kept for 5 minutes | open; it can be narrowed, but not closed |
| W6 | a fourth outcome, `Lost` | the false reject is mended; the rest is open |
| W10 | a live majority can wait for an operator | no fix is possible |
| W11 | a frozen service waits for the registry | narrowed; for the rest no fix is possible |
| W13 | `expired` for fresh calls after clocks were ahead | open |
| W15 | a move is aborted for want of room | no fix is possible |
| | a replica votes before its state has caught up | the other rule was tried, and stopped groups |

**W1.** An outage or a full mailbox used to turn a reply into this ([L17](L17-replies-that-were-changed.md), [L18](L18-deferred-reply-runs-out-in-an-outage.md)). What is left is a service that puts a reply
off and never gives it, or is deleted first. Its handler's writes and calls are committed, so a reject would be false, and only the service can make a reply. Waiting for ever is no outcome at all.
Only taking deferred replies out of the API would end it.

**W5.** A client that is cut off looks like one that has gone for good, and a client need never say that it has its outcome. On finite disks a service must in the end forget such outcomes, or refuse all new calls.
So some bound stays, and `expired` is true: the call doesn't run again, and its effects stay. But the bound could be one of space, so that an outcome is dropped only when its room is needed.
Open: `TestAClientThatWasCutOffForLongStillGetsItsOutcome`.

**W6.** A resend to a deleted service of a dead group is now told `expired`, not "deleted" ([L22](L22-resend-to-a-lost-service.md)), and an outcome that still exists is waited for ([L15](L15-real-outcomes-became-lost.md)).
`Lost` now takes the destruction of a whole group. If that owned the callee, nothing is left that knows the outcome, and no fix is possible. If it was only passing the outcome on, the callee could have kept it until
its caller confirmed it, at the cost of a record and a write for each call between services. Open: `TestAnOutcomeOutlivesTheGroupThatWasToPassItOn`.

**W10.** Three that stayed up and two that restarted get exactly the same messages in two histories. In one, the other two are dead and all disks are current. In the other, the two that restarted have old disks, and
confirmed a call with the two that are merely cut off. Going on loses that call, with only a minority of bad disks. [The full argument](limits-of-the-guarantees.md#recovery) covers any size.
Telling them apart takes a counter that can't be rolled back, a bound on delays, or an operator.

**W11.** A service that is frozen after the registry has gone down now thaws by itself. For one that was sealed first, [no fix is possible](P11-a-frozen-service-and-a-silent-registry.md) while the registry's versions say who may run it.

**W13.** A service that has forgotten a call with a stamp from the future can't tell its resend from a fresh call, and must refuse both. Its watermark refuses far more than those: every earlier stamp too.
Two things are left to try. It could remember the forgotten stamps as intervals, so that it refuses calls only while the true time passes through one. Or it could keep a small mark on disk for each session that it
forgets while the wall time is in doubt, though after 12 hours nothing says that it is. Open: `TestFreshCallsAreServedOnceClocksAreRightAgain`, and see [L31](L31-a-full-pool-and-a-wrong-clock.md).

**W15.** Both are moves that can't finish, which must abort, and both leave the service running. A destination that has no memory for a service's records can't take it, any more than one with full disks
(`host`: `TestAMoveIsRefusedIfItsRecordsWouldOverfillTheDestination`). All the records of one group fit in an empty one, so the service can still move elsewhere. A writer that is faster than its copy is slowed until it
moves (`TestAWriterFasterThanTheCopyIsSlowedUntilItMoves`, `TestAMoveEndsWhateverTheRhythmOfItsServicesWrites`). So its backlog outgrows the limits when the link carries too little even for that. The source can then
only fill its disks, stop the service for as long as the link is bad, or abort (`TestAStuckMoveIsAbortedBeforeItsMirrorFillsTheDisk`).

**Voting before the state has caught up.** A vote says only "your log is as new as mine", and a restarted replica gives one once its *log* has caught up and it is admitted. It answers nothing, and counts toward no commit,
until its state has caught up too. The stricter rule was the first one built. With it, groups of 3, 5 and 7 that lost a leader while others fetched states waited for good, with a majority up, and 2 of 226 seeds failed
([recovery](recovery.md#counting-in-elections-before-the-state-has-caught-up); `TestALeaderMayBeLostOnceTheLogsHaveCaughtUpAfterAPowerCut`). The [model](consensus-model.md) finds no loss from the present rule.
After a power cut replicas vote before even their logs have caught up. There no fix is possible: nobody is left to catch up from, so nobody would ever vote. By default that election waits for [every replica](L6-old-disks-in-a-power-cut.md).

**The documents also disagreed.** security.md said that a service can't hold up its group, while overload.md lists how it can. promises.md gave a restart 3 s without the conditions that guarantees.md has.
Each now says what the other does. Those are corrections of the text: the waits themselves are as they were.
