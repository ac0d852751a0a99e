# L31: a full pool made services forget sessions on a wrong clock

**How it showed.** By reading, and then in a story. A group has no memory for records to spare, and all clocks are two days ahead for an hour. A service with 10 sessions
then answered `expired` to fresh calls, and would have for two days. The documents said that this takes 65,536 sessions.

**The cause.** A service that is short of room forgets sessions by the wall time, not by the settled one. "Short" was a quarter of its share of the pool,
and that share is 0 once neighbours have filled it, though the service still has its reserve and its equal part.

**The fix.** It is short when its sessions take half of what it may really have (`shortOfSessions`, in `host/sweep.go`).

**A service that is truly short** must forget or refuse, and after 12 hours any service takes a wrong time for the true one (P14's W13). What shut out fresh calls was that forgetting a session raised
one watermark for all. Now a forgotten session leaves a *mark* in the service's space: its name and its newest stamp, 51 bytes on disk and none in memory ([`host/sessions/history.go`](../../internal/statemachine/host/sessions/history.go)). A mark
stops only its own session. A call that is told `expired` for its age leaves one too. The watermark rises only when a mark has to go for its room, lowest stamp first, or when the service is deleted.

**More sessions than there is room for marks.** That is 16 MiB, or over 300,000 sessions that ended while the time was wrong; on nearly full disks it is 16 KiB. The watermark then refused every call until the wrong time had come.
It is now a set of spans ([`host/sessions/stamps.go`](../../internal/statemachine/host/sessions/stamps.go)). A service notes each stamp that it is sent, in at most 24 spans. When a mark has to go, the stamps that it has *seen* up to that one are forgotten, and not all
lower ones. So the gap that a jump leaves stays open, even if one session spans it. With too many spans a gap is closed, which only refuses more. That is the one that is shortest for its distance from the wall time: the true time
can only be in the gap of a jump that is longer than the time since. Clients that scatter stamps all over that gap can still close it, and then the service refuses what it did before.

**When the true time comes to those spans,** fresh calls were told `expired`, for as long as the clocks were wrong. No fix is possible while a call is known only by what its client chose for it. A service with finite
space has fewer states than there are sets of first calls, so two sets leave the same state, and a call that is a resend after one is fresh after the other. When the clocks show its stamp, the service must refuse it in both, or run it twice in one.
Nor can it refuse new sessions in place of forgetting: it can't tell a wrong time from the true one, so it could never forget any. More room only takes more sessions. So a call now also carries a number that the service has chosen: its [era](../eras.md).

**That can't be cured for a call with no era.** A second reader checked the argument above, and three ways round it.
A filter of forgotten names only takes more sessions to fill. A gateway can't lend an era to a client's identity, since it would lend a new one to the resend. And to forget the spans once clocks are right would run a resend twice,
which `TestCallsWithErasAreServedWhenTheTrueTimeReachesForgottenStamps` forbids. So the safe answer stays: `expired` says only that the call may have run, and won't now.

A client with eras could avoid the loss of its first refusal by fetching an era before its first call to each service. It would double the time of every such call in every grid, to turn a true "may have run" into a reply in this one case.

A prototype of that was built in the Go client, and not kept. It gave each first call an era that never begins. The service refuses that and names its own, so a lost refusal leaves no doubt.
57 of the client's tests passed, and 8 failed. In its model a call ran and was told that it was refused. The likely cause is that the prototype trusted the refusal also where a gateway takes no eras, so this doesn't rule the design out.
It could not help a call with no era.

**Our own clients now [ask for an era first](../eras.md#asking-before-a-first-call),** with a question that is no attempt and makes no entry. That the time of a first call would double was a wrong guess: it rose by about a third on one machine.
`TestFreshCallsAreServedWhenTheTrueTimeReachesForgottenStamps` (`host`) was expected to fail. It now shows that a first attempt with such an era runs, and that one with no era is still told `expired`.

**The tests.** In `internal/testing/sim`: `TestAFullPoolMakesNoSmallServiceForgetOnAWrongClock`, and `TestAServiceThatIsShortOfRoomForgetsItsSessionsAfterAnOutage` for the other side;
`TestAServiceThatIsShortOfRoomServesOnceClocksAreRightAgain`, `TestFreshCallsAreServedOnceClocksAreRightAgain` and `TestFreshCallsAreServedAfterAMoveOnceClocksAreRightAgain`. In `host`:
`TestStampsFromTheFutureStopOnlyTheirOwnSessions` and `TestNoCallRunsAgainOnceItsMarkHasGone`. For the spans, `TestAServiceWhoseMarksOverflowedServesOnceClocksAreRightAgain` in `internal/testing/sim`, and those of `host/stamps_test.go`.

**What it costs.** After a jump, services keep up to half of their allowance of sessions for longer. Marks take up to 16 MiB of each service's disk, and move with it. While there are marks from the future, a new call
looks for one in the store. It changes what an entry does (`entryFormat`), and a service's head (`savedFormat`). The spans add up to 18 bytes each to that head, and a search among them to each client's call.

**Attacked.** Broken, and mended. A service's timers and calls take from the same allowance as its sessions, but were left out. One whose timers had used that up was refused its 129th session and still wasn't short,
so after an outage it would have told new clients `busy` for up to a day. They count now (`host`: `TestAServiceWhoseOtherRecordsLeaveNoRoomForgetsItsSessionsAfterAnOutage`). Such a service is truly short from 65 sessions on.

The marks held under random resends ([P14](P14-where-the-documents-promised-less.md) has what else those found). But they hid the first bug from its own story, which passed with that fix taken out. It now leaves no room for marks.

**The spans, attacked.** They held. A stamp is noted before anything can come of its call, every step saves the head, and a head is only ever copied through its encoding. What is forgotten is always part of what the watermark would have been.
No call ran twice in 400 seeds of random resends, nor in 200 with at most three spans. No replica differed in 220 new seeds of the twins, which move, delete and cut trials short.

**Found by** the independent reviews of `f65167d`.
