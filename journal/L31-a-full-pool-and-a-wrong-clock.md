# L31: a full pool made services forget sessions on a wrong clock

**How it showed.** By reading, and then in a story. A group has no memory for records to spare, and all clocks are two days ahead for an hour. A service with 10 sessions
then answered `expired` to fresh calls, and would have for two days. The documents said that this takes 65,536 sessions.

**The cause.** A service that is short of room forgets sessions by the wall time, not by the settled one. "Short" was a quarter of its share of the pool,
and that share is 0 once neighbours have filled it, though the service still has its reserve and its equal part.

**The fix.** It is short when its sessions take half of what it may really have (`shortOfSessions`, in `host/sweep.go`).

**Open: a service that is truly short.** With a full pool that is from 4,097 sessions in a group of up to 64 services, and from a few dozen in one of thousands. It must forget or refuse.
Never trusting the wall time would make it refuse new sessions for up to a day after a plain outage, which looks like a jump, and takes no wrong clock.
No call runs twice either way. What is left to try is in [P11](P11-where-the-documents-promised-less.md), under W13.

**The tests.** In `internal/sim`: `TestAFullPoolMakesNoSmallServiceForgetOnAWrongClock`, and `TestAServiceThatIsShortOfRoomForgetsItsSessionsAfterAnOutage` for the other side.
`TestAServiceThatIsShortOfRoomServesOnceClocksAreRightAgain` is expected to fail.

**What it costs.** After a jump, services keep up to half of their allowance of sessions for longer. It changes what an entry does (`entryFormat`).

**Attacked.** Broken, and mended. A service's timers and calls take from the same allowance as its sessions, but were left out. One whose timers had used that up was refused its 129th session and still wasn't short,
so after an outage it would have told new clients `busy` for up to a day. They count now (`host`: `TestAServiceWhoseOtherRecordsLeaveNoRoomForgetsItsSessionsAfterAnOutage`). Such a service is truly short from 65 sessions on.
