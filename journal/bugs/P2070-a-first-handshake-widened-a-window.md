# P2070: calls expired if their clients first connected during a pause

**Found by** a model that read [P1980's fix](P1980-a-slow-handshake-widened-a-window.md) and had written none of it. Another showed it on real processes.

**How it showed.** 100 Go clients shared a rate of 10, and started while their gateway was paused for 4.7 s. Of their 3,400 calls, 390 expired.

**The cause.** A client's first connection took its handshake's time for the round trip until its first ping was answered. By then it had stamped up to 7 s of the rate.

**The fix.** The round trip is taken to be no longer than the connection's age. So the window begins at a second of the rate, and widens only while the first ping is unanswered.
That replaces remembering the last connection's round trip. All 3,400 calls then got replies, and the cases of P1940, P1942 and P1980 still held.

**What it costs.** On a slow path through a proxy, a burst that meets a new connection is partly held for one more round trip.

A connection whose handshake and first ping both meet pauses still has a wide window until a ping is quicker, like a slow path in [P2073](P2073-many-slow-pipelines-share-a-rate.md).
With six pauses of 2.5 s, 50 ms apart, calls expired in one of two runs before, and in none of three after.

**The test.** `TestAFirstHandshakeThatMetAPauseLetsNoMoreCallsGo`, in `client`.
