# S1221: in an overload, a resend over HTTP is refused again and again

Fixed in part.

**Found by** a model that listed the manual's limits as bugs. The records of `restart-two` show it too.

**How it shows.** A call times out, perhaps after it has run. Its resends are refused as `overloaded`, like new calls, so its client can't learn the outcome.

**The cause.** Only the pipeline could mark a resend as in doubt.

**The fix** ([`router/doubts.go`](../../internal/gateway/router/doubts.go)). For 10 to 20 s a gateway remembers each session's highest number that timed out with an attempt unanswered. That call, and up to 1,024 below it, count as marked.
If their subject [has overdrawn](H550-every-call-claims-to-be-old.md), they wait at the gateway for room. Their group then still refuses one that has not run, if its handler leads to a backlog.

A first try remembered every timeout, and tried a call again for 5 s after its group had refused it. In a simulated flood whose refusals all end as timeouts, other subjects then waited up to 5 s.

**What it costs.** A few MiB in a gateway at most. A client can earn such places with short timeouts, as it can with a high number.

**What is left.** Another gateway, or one that has restarted, takes an unmarked resend for new. An old timestamp is no sign of a doubt: the resends of refused calls have one too, and would use up their subject's claims.
So there is now the header `Meridian-In-Doubt`, which the TypeScript client sends (`doubtInAFlood`, of `TestTheTypeScriptClientAgainstAModel`). Other clients must be changed to send it.

**The tests** are in `router`. `TestResendsOfCallsThatTimedOutAreNotRefusedInAnOverload` holds the fix. `TestAnUnmarkedResendIsNotRefusedByAnotherGateway` is expected to fail.
