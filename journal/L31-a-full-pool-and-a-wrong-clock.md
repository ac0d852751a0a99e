# L31: a full pool made services forget sessions on a wrong clock

**How it showed.** By reading, and then in a story. A group has no memory for records to spare, and all clocks are two days ahead for an hour. A service with 10 sessions
then answered `expired` to fresh calls, and would have for two days. The documents said that this takes 65,536 sessions.

**The cause.** A service that is short of room forgets sessions by the wall time, not by the settled one. "Short" was a quarter of its share of the pool,
and that share is 0 once neighbours have filled it, though the service still has its reserve and its equal part.

**The fix.** It is short when its sessions take half of what it may really have (`shortOfSessions`, in `host/sweep.go`).

**A service that is truly short** must forget or refuse, and after 12 hours any service takes a wrong time for the true one (P11's W13). What shut out fresh calls was that forgetting a session raised
one watermark for all. Now a forgotten session leaves a *mark* in the service's space: its name and its newest stamp, 51 bytes on disk and none in memory ([`host/shelf.go`](../internal/host/shelf.go)). A mark
stops only its own session. A call that is told `expired` for its age leaves one too. The watermark rises only when a mark has to go for its room, lowest stamp first, or when the service is deleted.

**Open: more sessions than there is room for marks.** That is 16 MiB, or over 300,000 sessions that ended while the time was wrong; on nearly full disks it is 16 KiB. Some bound has to stay. A service with finite
space has fewer states than there are sets of sessions, so two sets leave the same state, and a call that is a resend after one is fresh after the other. It must refuse that call.
It could refuse fewer, by keeping intervals of stamps in place of the watermark. That was not built: the refusals would only come later, and one session that spans the jump closes the gap.

**The tests.** In `internal/sim`: `TestAFullPoolMakesNoSmallServiceForgetOnAWrongClock`, and `TestAServiceThatIsShortOfRoomForgetsItsSessionsAfterAnOutage` for the other side;
`TestAServiceThatIsShortOfRoomServesOnceClocksAreRightAgain`, `TestFreshCallsAreServedOnceClocksAreRightAgain` and `TestFreshCallsAreServedAfterAMoveOnceClocksAreRightAgain`. In `host`:
`TestStampsFromTheFutureStopOnlyTheirOwnSessions` and `TestNoCallRunsAgainOnceItsMarkHasGone`. `TestAServiceWhoseMarksOverflowedServesOnceClocksAreRightAgain` is expected to fail.

**What it costs.** After a jump, services keep up to half of their allowance of sessions for longer. Marks take up to 16 MiB of each service's disk, and move with it. While there are marks from the future, a new call
looks for one in the store. It changes what an entry does (`entryFormat`), and a service's head (`savedFormat`).

**Attacked.** Broken, and mended. A service's timers and calls take from the same allowance as its sessions, but were left out. One whose timers had used that up was refused its 129th session and still wasn't short,
so after an outage it would have told new clients `busy` for up to a day. They count now (`host`: `TestAServiceWhoseOtherRecordsLeaveNoRoomForgetsItsSessionsAfterAnOutage`). Such a service is truly short from 65 sessions on.

The marks held under random resends ([P11](P11-where-the-documents-promised-less.md) has what else those found). But they hid the first bug from its own story, which passed with that fix taken out. It now leaves no room for marks.
