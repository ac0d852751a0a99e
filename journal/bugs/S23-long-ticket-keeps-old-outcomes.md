# S23: one deferred call kept its service `busy` for the rest of an outage

**How it showed.** In a test of the host, a session had one call whose reply waited for a group that was down, and made more calls without acknowledging any. Once their outcomes came to 128 MiB
the service refused clients, and went on doing so after all of those were past their time.

**The cause.** A session's outcomes are dropped in order, and since [L18](L18-deferred-reply-runs-out-in-an-outage.md) the record of a deferred call lasts as long as its ticket.

**The fix.** While the service is at its limit of saved outcomes, that record expires after 5 minutes like any other, if its session has later outcomes and at least a quarter of what an average one has.

**The test.** `TestATicketThatWaitsLongDoesNotKeepItsServiceFullOfOldOutcomes`.

**What it costs.** A resend of that call, over 5 minutes after it ran, is then told `expired`. What an entry does has changed: `entryFormat`.

**Attacked.** Broken, and mended. At first every such record expired in a full service. So other clients' large replies cost a waiting call its outcome, though that made no room
(`TestOtherSessionsOutcomesDoNotExpireACallThatWaits`).
That second mend held in a run with a restart: the resend was told `expired` before and after the late reply, and no saved byte or ticket was left.
On real processes, a service that one session had filled behind a waiting call was moved and restarted. It was `busy` until the outcomes were 5 minutes old and then served, and the resend was told `expired`. In a service that
another session had filled, the waiting call got its reply after 12 minutes.

**Found by** a developer, in the way that is told above.
