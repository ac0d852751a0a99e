# P1124: after a short stall, a gateway closed new clients' connections under calls that then ran

**Found by** a model that tested clients and had written none of the code, on real processes.


**How it showed.** 250 gRPC clients connected while a gateway was paused for 0.3 s. About 200 of their 1,250 calls ended as UNAVAILABLE, and most of those had run.

**The cause.** A connection counts among the 128 busy strangers from its first request until that request's handler has checked the token. In a burst, the later ones pushed out the earlier, whose handlers then went on.

**The fix** ([`gateway/strangers.go`](../../internal/gateway/strangers.go)). While half of those places are taken, a newcomer first gives the others 50 turns of a millisecond. A request whose connection has been pushed out all the same is not let in.

**What it costs.** During a flood of strangers, a connection's first request waits about 50 ms.

**The test.** `TestABurstOfNewConnectionsWithTokensLosesNone`, in `gateway`.
