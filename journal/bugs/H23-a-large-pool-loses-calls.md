# H23: a large pool of honest connections lost calls

**How it showed.** One token called over 1,500 connections of HTTP/1, with bodies of 12 KB and a pause of 0.3 s. Of 9,000 calls, 1,185 ended with a broken connection, and 2 of those had run.
The token was far within its 16,384 open calls.

**The cause.** Since [H3](H3-one-token-takes-a-gateways-memory.md) a token has room for 1,024 well-used connections between their requests, and the oldest is closed. The client isn't told, and the oldest is the one that it is about to use.

**The fix.** A call over HTTP/1 reserves its connection's place. Beyond three quarters of the room its response says `Connection: close`. The same load then lost no call, and nor did 3,000 connections.
The bound stays, for those who don't listen. Idle connections of HTTP/2 reserve nothing.

**The test.** `TestALargePoolIsToldWhichOfItsConnectionsEnd`.

**What it costs.** A token's well-used connections beyond 768 carry one call each, and so take a handshake for it. No format changes.

**Attacked.** Broken, and mended. On real processes, plain calls over 2,000 and 3,000 connections, with bodies of 1.5 and 12 KB and random pauses, lost none of 46,000. But the API has a `Call` too, and its requests
reserved nothing: 1,500 connections lost 993 of 7,500 calls. Now they do (`TestALargePoolOfTheAPIIsToldWhichOfItsConnectionsEnd`).

**Found by** a developer, in the way that is told above.
