# P1980: after one pause of a gateway, paced calls expired again

**Found by** a model that attacked [P1940's fix](P1940-a-long-round-trip-lowered-a-rate.md) and had written none of it, on real processes. No release had it.

**How it showed.** 100 Go clients shared a rate of 10, and their gateway was paused for 5 s while they were idle. Of their next 3,400 calls, 390 expired.

**The cause.** A client took its handshake's time for the round trip, for the connection's whole life. So each stamped 7 s of the rate ahead.

**The fix.** It pings as it connects, and goes by its quickest ping. Until the first is answered, it takes no longer a round trip than its last connection had.

**What it costs.** One ping for each connection, if the token has a rate. A client's very first connection still goes by its handshake for one round trip.

**The test.** `TestAHandshakeThatMetAPauseIsNoLongRoundTrip`, in `client`.
