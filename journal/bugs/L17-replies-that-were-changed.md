# L17: a reply that had been given became "no reply" or `expired`

**How it showed.** Of 300 replies of 1 MiB that came while their caller was frozen, 108 reached it as `NoReply`. And after a delete on very full disks, a resend
of a call with a large reply was told `expired`.

**The cause.** Both were deliberate. A reply that had no room in memory lost its body, and a deleted service's large outcomes were left out of the copy of its records.

**The fix.** An outcome that has no room waits on the disk, in the group's custody ([`host/overflow.go`](../../internal/statemachine/host/overflow.go)). Its callee is told, and gives that caller no large
reply for a second, so those calls are rejected before they have an effect. The same notice goes out when a [kept outcome](L8-failed-handlers-lose-timers-and-outcomes.md) is written to full
disks or beyond its service's limit. Reserving room when a call is made was the other way: at 1 MiB a call, a group could have had 256 unanswered.

`ReplyTo` in a timer's or an outcome's handler no longer returns `ErrNoRoom` for lack of room toward the caller. It stops the handler, which is tried again.

A deleted service whose large outcomes don't fit keeps its old space until they do or have expired, and `status` says so.

**The tests.** `TestRepliesThatComeDuringAFreezeAreNotDropped`, `TestAnOverflowFollowsItsServiceAsTheStreamHasRoom`, `TestALargeReplyToAFullMailboxWaitsOnTheDisk`,
`TestACallerWithNoRoomIsGivenNoLargeReplyForAWhile`, `TestATimersReplyThatHasNoRoomIsGivenLater`, `TestAResendGetsALargeReplyAfterADeleteOnFullDisks` and
`TestDeletingAServiceNeedsNoSpaceForItsLargeOutcomes`, all in `host`. The simulation's audit has lost its excuse for dropped replies.

**What it costs.** With under 256 MiB left, a delete may free its space up to 5 minutes later. An overflow has no fixed bound: it can grow by what is in flight each time that a notice
lapses, until the disks are so full that the group leaves outcomes in their streams. `savedFormat`, `entryFormat` and the protocol's version change.

**Attacked.** No reply was changed. In the test of twins ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)) every reply kept its status and size, the overflows matched the store after each restart,
and every burial that was put off ended. A test on full disks that counted kept outcomes failed one time in three, because the first may still be written: it now waits until no call is
unanswered.
But outcomes that had come ahead of their service's move had lost their bound in memory, in a group that doesn't hear the registry. They now overflow too
(`TestOutcomesThatWaitForTheirCallersRouteOverflowToo`).
That mend held in six runs of 500 outcomes for three later epochs, among restarts and new rows: as many were passed on, though not in the order in which they had come, and memory was within its bound after the last had come.

## The rest

Outcomes whose caller or callee the group had never heard of stayed in memory whatever their size, since an overflow needs a row. Now every outcome that waits for a row, and has no room, is
[stowed](../../internal/statemachine/host/spill.go) on the disk like [a call](S16-calls-shed-after-an-outage.md), and keeps its place by a stub. All of them count as one holder, however many rows they wait for. That replaces the special case for later epochs
(`TestOutcomesOfServicesThatTheGroupHasNeverHeardOfWaitOnTheDisk`). `entryFormat` and `savedFormat` change.

The delete that frees its space late was read against the promises. It takes effect at once, the group goes back to normal by itself, and the guarantees give the 5 minutes. Freeing sooner would
take back a reply that was given, so it stays.

**Found by** the independent reviews of `f65167d`.
