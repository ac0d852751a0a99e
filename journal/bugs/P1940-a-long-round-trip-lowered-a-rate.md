# P1940: over a long round trip, the Go client refused calls within their token's rate

**Found by** a model that attacked the fix of [P1529](P1529-calls-expire-while-held-for-a-rate.md) and had written none of it, on real processes. No release has it.

**How it showed.** At 90 calls a second, with a rate of 100 and a round trip of 0.8 s, only 1,715 of 3,600 calls got replies.

**The cause.** The client allowed one second of the rate to be unread. But a call counts as unread for up to two round trips, even if it is read at once.

**The fix.** The window also has two round trips' worth. The client takes its handshake's time for a round trip, or the kernel's figure if that is longer, up to 3 s.

**What it costs.** Over a slow link more calls wait at the gateway, so fewer pipelines can share a rate before calls expire. The client doesn't see a round trip that grows later, beyond a proxy.

**The test.** `TestCallsWithinTheirTokensRateAreNotHeldOverALongRoundTrip`, in `client`.
