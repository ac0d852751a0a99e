# L37: a ticket that had outlasted its session answered another call

**How it showed.** In a test of the host, a client gave up on a deferred call and acknowledged it. Ten minutes later its session was forgotten, and it began again under the same name. When the old reply
was given at last, it went to the new call with that number, and was saved as its outcome.

**The cause.** Since [L18](L18-deferred-reply-runs-out-in-an-outage.md) a ticket waits for as long as its call does, so it can outlast a session. Only the saved record of the deferred call kept the session, and an
acknowledgement drops that.

**The fix.** A ticket's reply goes to a client only if the call's record still names that ticket.

**The test.** `TestATicketThatOutlivesItsSessionAnswersNoCallOfTheNext`.

**What it costs.** Nothing that can be measured. What an entry does has changed: `entryFormat`.

**Attacked.** Broken, and mended. At first the reply was also given if the call's number had been dropped. But that may be a call of the next session, whose resend then got the old reply as its own
(`TestATicketThatOutlivesItsSessionAnswersNoExpiredCallOfTheNext`). Now a call whose record has gone is only ever told `expired`.
That second mend held in runs where the reply was given by the handler that put it off, where the service was deleted under a ticket an hour old, and where the record had expired first.
It also held on real processes, with tickets kept for 12 minutes by a group that was down, across two moves and a restart. Three sessions began again under their old names, and none got the old reply: not a deferred call,
a plain one that was resent, or an acknowledged one. A fourth, which had acknowledged nothing, got its own.

**Found by** a developer, in the way that is told above.
