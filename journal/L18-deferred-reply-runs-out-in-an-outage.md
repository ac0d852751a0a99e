# L18: the time for a deferred reply ran out through an outage

**How it showed.** A call was told "gave no reply" though its service replied in the first turn that it could: after 125 s in which its callee's group was down, or its own was paused
or had no majority, or it was frozen for a move that was then aborted, or its outcome waited for disk space.

**The cause.** The deadline was 2 minutes of the group's steady time, whatever happened in them, and the sweep went before timers and mail.

**The fix** ([`host/tickets.go`](../internal/host/tickets.go)). A service with tickets is swept every 5 s, and the time by which a sweep is late doesn't count. And a ticket waits for the calls and
overdue timers that descend from the handler which deferred it. Waiting for *any* unanswered call of the service was the simpler rule, but two services that have each forgotten
to answer the other would then wait for ever. A client's session, and the record that its call was deferred, last as long as the ticket.

**The tests.** `TestTheTimeForADeferredReplyDoesNotRunWhileItsServiceMayNot`, `TestADeferredReplyWaitsForItsCallAndThenHasItsTime`, `TestAReplyThatWaitsForNewsOutlastsAPauseOfItsGroup` and
`TestAForgottenReplyEndsThoughItsServiceWaitsForOtherThings` in `host`; `internal/sim/deferred_outage_test.go`; `TestAnOutageOfTheCalleeDoesNotCostAReplyThatWasPutOff` and
`TestAPauseOfItsGroupDoesNotCostAReplyThatATimerIsToGive` on real processes. The simulation's audit accepted "no reply" for any deferred call. It now does so only if the service forgot the call,
was deleted, or was asked to wait about as long as it may.

**What it costs.** An idle group with a deferred reply makes an entry every 5 s, and up to 6 s of an outage may still count. A service that keeps a chain of calls going keeps its ticket. A reply that is to come from
*another* handler's call is spared an outage only while that call's group acknowledges nothing. Records have changed: `savedFormat` and `entryFormat`.

**Attacked.** Broken once, and mended. A timer's lateness was measured by the calendar, which runs a sixteenth slower than the ticket's clock after the wall time has gone back. So a
ticket ran out under a timer that had been overdue for 16 times `MaxReplyWait`, and seed 997 of the simulation failed. The lateness is now converted
(`TestADeferredReplyWaitsForItsOverdueTimerWhileTheCalendarIsAhead`). The test of twins ([L8](L8-failed-handlers-lose-timers-and-outcomes.md)) found the same, and no other ticket that ended under its call or timer.
That tickets can now last long brought two new bugs, both mended: [L37](L37-old-ticket-answers-a-new-call.md) and [S23](S23-long-ticket-keeps-old-outcomes.md).
The conversion held in runs with a timer that failed for three hours, after the wall time had gone back a day or a minute, or forward an hour.
