# H4206: a request was sent again, with its secret, after its host was denied

Its server closed a connection that had been used before, 5 s after the denial.

**Found by** a model that tested requests to the outside and had written none of the code.

**The cause.** Go's transport resends a request that has an `Idempotency-Key` by itself, and so past the tenant's rules and the pause between attempts.

**The fix.** An attempt is one request on one connection ([the reasons](../one-attempt-one-request.md)). A request that meets a connection which its server has just closed now waits 100 ms for its next attempt.

**The tests.** `web`: `TestAnAttemptIsSentOnceThoughItsConnectionBreaks` and `TestConnectionsAreKeptUntilOneOfThemFails`.
