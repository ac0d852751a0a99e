# P17: a check that was cut short said that a dead group was not down

**How it showed.** `RetireGroup` for a dead group, with a deadline under 5 s, was answered "group 2 is not down". And if a client's connection broke during the check, its resends got that answer too.

**The cause.** The gateway watches the group for 5 s, and took the end of the request for a sign of life. The checks of a drained group and of `SetReplica` likewise took it for silence.
Since [L20](L20-resent-command-is-done-again.md) such a refusal is kept under the request's key.

**The fix.** If the request has ended, its check has no verdict. The answer is `unavailable`, and nothing goes to the registry.

**The test.** `TestACheckThatIsCutShortRefusesNothing`, in `internal/gateway/admin`.

**What it costs.** Nothing.

**Attacked.** It held on real processes. Requests with one key and deadlines of 0.1, 2 and 4.9 s were answered `unavailable`, and one more was broken off. The next, with that key and through another gateway, retired the group.
The check of a drained group, cut short, was `unavailable` too.

**Found by** whoever ran the check from outside, who had written none of the code.
