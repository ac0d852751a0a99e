# H1: strangers took a gateway's memory

**How it showed.** With no token, 646 connections of HTTP/2 asked for `/app.js` 250 times each and read nothing: 3.6 MB of traffic took 3 GiB.
A request whose body never came kept its connection for ever, also on a replica's admin port.

**The cause.** Only requests that were denied had a deadline, and only for reading. Nothing counted requests that no token pays for.

**The fix.** The server gives every request 10 s to be read and 15 s to be answered, and only one that is let in gets longer. Requests that are
not let in share 2,048 places (`gateway/strangers.go`). The HTTP/2 server answers malformed requests without calling us, so busy connections that
have never shown a token share 128 places as well, and idle ones 16,384. When any of these is full the *oldest* loses its connection: refusing the newest would let a stranger
fail the load balancer's checks. The admin port, which speaks only HTTP/1, has the timeouts.

**The tests.** `TestAStrangerCannotTakeAGatewaysMemory` and `TestAStrangersBodyThatNeverComesIsTimedOut`, on real processes;
`TestStrangersShareASmallBoundAndCannotKeepOthersOut`.

**What it costs.** A connection of HTTP/2 carries 100 requests at once, not 250. Each of the console's files must load in 15 s. No format changes.

**Attacked.** It broke. A header of 4 bytes takes about 90 once it has been read, so 8,000 connections that each sent 19 KB of tiny headers, and never
finished them, took over 3 GiB in seconds. A connection on which no request is let in now weighs by what has been read from it, and the lobby is bounded by
weight. `TestTinyHeadersDoNotTakeAGatewaysMemory` shows it, on real processes. A gigabyte of pings whose answers were never read then took 1.2 GiB.

**Pings.** That flood also took minutes of CPU time, and held up a new connection for 79 s. Measured again, it still did: the server answers pings by itself, and a new connection waits behind every one that has some.
Now a connection that has shown no token is read for 4 KiB at once and 256 bytes a second, and beyond that all of them take turns at 1 MiB a second. Showing a token ends the wait.
This is the longest that a call on a new connection took in 10 s of pings, with the grid and the attacker on the same four cores of a busy machine. The two figures are for an attacker that doesn't read, and one that does.

| connections | before | after |
|---|---|---|
| 100 | 0.9 s, 1.2 s | 0.03 s, 0.03 s |
| 1,000 | 15 s, 12 s | 0.4 s, 0.3 s |
| 8,000 | over 30 s, both | 3.1 s, 4.2 s |

The lobby has no room for 8,000, so those are closed and dial again without rest. That is a flood of connections, which is not defended.
The tests are `TestAFloodOfPingsDoesNotHoldUpANewConnection` and `TestAStrangerIsReadSlowlyUntilItShowsATokenOrIsClosed`. It costs a first request with over 4 KiB of handshake and headers 4 ms for each 4 KiB more, and seconds during a flood.

That cost broke an honest call. A client of HTTP/1 may put its token and 16 KiB of its body in one record of TLS, which can't be opened before all of it is read. That took two turns or more, and with 1,000 flooders a turn comes every 4 s.
Such a client may now send one record more, and nobody is read beyond what is left of its helping (`TestALargeFirstRequestNeedsNoTurn`, in which no turn ever comes). So a stranger can have 21 KiB of requests over HTTP/1 answered for each handshake.
A client of HTTP/2 that puts its headers and a large body in one record still takes turns.

**Found by** the independent reviews of `f65167d`.
