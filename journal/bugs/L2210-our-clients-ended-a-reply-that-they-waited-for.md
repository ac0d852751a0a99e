# L2210: our own clients ended a deferred reply for which their callers still waited

**Found by** a model that tested deferred replies and had written none of the code. It read each place that sends a withdrawal, and then showed both cases on real processes.

**How it showed.** A service used `Defer`, and would have replied. The caller was told "ran, gave no reply", long before its timeout.

| client | what had happened | when it was told |
|---|---|---|
| Go | The call was in doubt, and was refused as `bad_stamp` because the client's clock was 80 s ahead. Then it ran | after 301 s |
| TypeScript | A request was sent twice, as browsers do, and only the second was answered. The first had run. Then the service was `unavailable` for 152 s | after 154 s |

**The cause.** Since [a withdrawal ends a plain ticket](../deferred-replies.md), a client may send the deadline 1 only if nobody waits, or the call can't have run. Two places were older than that rule.
The Go client withdrew a waiting call whose *last refusal* was `bad_stamp`, however many attempts had been taken since. The TypeScript client's `retract` withdrew the call's own number, to learn whether it had run.

**The fix.** The Go client withdraws a waiting call only straight after an attempt has been told `bad_stamp`. `retract` sends the deadline 2. The manual gives the same rule to those who write a client.
The other withdrawals of both clients are of calls whose callers have left, or of numbers that can't have run.

**What is left.** The clients of 4810e2f4 have both faults, so the changelog says to take the new ones.

**The tests.** `TestACallWhoseStampWasOnceRefusedIsNotWithdrawnWhileItsCallerWaits`, and the TypeScript model's `outageThoughItsReplyIsDeferred`.
