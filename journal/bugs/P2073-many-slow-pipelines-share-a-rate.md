# P2073: calls expire if many slow pipelines share a token's rate

Open. No answer is wrong. It is a remainder of [P1529](P1529-calls-expire-while-held-for-a-rate.md).

**Found by** the model that fixed [P1940](P1940-a-long-round-trip-lowered-a-rate.md), by arithmetic. Another showed it on real processes.

**How it showed.** 70 Go clients shared a rate of 10, over a round trip of 2 s. Each made 50 calls at once, with a timeout of 15 minutes. 500 of the 3,500 were told `expired`.

**The cause.** Each pipeline may leave a second of the whole rate unread, and two round trips' worth. A stamp lasts for 300 s. That is enough for 42 pipelines at a round trip of 3 s, 60 at 2 s, and 187 at 0.3 s.
A window is rounded up to whole calls, so at a rate of 1 it is enough for 150 on any path.

**Why it is open.** A client learns that others share the rate only a round trip after it has sent a burst. A window that began narrow would hold calls that are within their rate, which P1940's test forbids.
The gateway could instead tell each pipeline its share, which changes the protocol. Neither was built.

**The test.** `TestCallsDoNotExpireThoughManySlowPipelinesShareARate`, in `client`, is expected to fail.
