# S940: long polls and a token's rate starved all other calls of a Go client

**Found by** a model that tested the clients and had written none of the code.

**How it showed.** With `--rate 5` and 60 polls open, 10 plain calls all timed out after 90 s. They now take 5 ms.

**The cause.** A gateway gives up each attempt at a deferred call after 10 s. The client took that for a sign that the gateway was cut off, and since the fix of S910 it left even its only address.
It then resent all its calls, the oldest first, at the token's rate. What lay over 10 s back in that line was never read.

**The fix.** A `timeout` on a pipeline has a route if the service has taken the call, and that is no reason to leave. After leaving a gateway, the client sends first the flows that have waited least.
The polls' resends no longer use the rate either: see [P946](P946-resends-used-up-a-rate.md).

**The cost.** A client that only polls may take one more attempt, of 10 s, to leave a gateway that is cut off.

**The test.** `TestADeferredReplyIsNoReasonToLeaveAGateway` and `TestTheFlowsThatStandStillGoLastToTheNextGateway`, in `client`, and `TestATimeoutSaysWhetherTheServiceHasTakenTheCall`, in `internal/gateway/router`.
