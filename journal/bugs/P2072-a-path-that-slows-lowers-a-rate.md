# P2072: when its path slows beyond a proxy, the Go client stays below its token's rate

Open. No answer is wrong. It came with the fix of [P1529](P1529-calls-expire-while-held-for-a-rate.md), and is what is left of [P1940](P1940-a-long-round-trip-lowered-a-rate.md).

**Found by** a model that read the client's pacing and had written none of it. Another showed it on real processes.

**How it showed.** A proxy's round trip rose from nothing to 0.8 s, in steps of 0.1 s. A client with a rate of 100 and a timeout of 10 s then made 90 calls a second.
Of 3,600, 2,143 got replies, 401 were refused as `rate_limited`, and 1,056 timed out.

**The cause.** The window goes by the connection's quickest ping, which never rises. The kernel's figure does, but it reaches only to the proxy. A new connection measures afresh.

**Why it is open.** A slow ping may as well have waited for a rate that others share, and to widen the window then would bring P1529 back. Two ways to tell these apart were considered, and neither was built.
The client could let its pipeline run empty now and then, and time a ping. But a pause during that ping would widen every client's window, as in [P1980](P1980-a-slow-handshake-widened-a-window.md).
Or a ping's answer could say how long the gateway has waited for the rate, which changes the protocol.

**The test.** `TestCallsWithinTheirTokensRateAreNotHeldOnceTheirPathHasSlowed`, in `client`, is expected to fail.
