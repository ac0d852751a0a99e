# S175: the bodies of refused calls held up their connections

**How it showed.** On real processes. A token with a rate of 20 made calls of 1 MB on 32 connections of HTTP/2, and waited a second after each refusal. Those that were let in took 11 s in the median and up to 32 s.
Another token's small calls on one of those connections, as behind a load balancer, took up to 25 s. Before [H61](H61-a-tokens-pings.md)'s fix they took 81 ms and 108 ms.

**The cause.** That fix. A client of HTTP/2 sends up to 1 MiB of a body unasked. No handler read that of a refused call, so it counted as pings do, and all behind it waited for the token's 1 MiB a second.

**The fix** (`skipBody`, in `gateway/strangers.go`). A request that is over its token's rate, or a plain call that is over its calls or bytes in flight, has its body read and dropped before it is refused. Meanwhile it counts among the token's open requests.
To forgive its declared length instead would let pings in under that name. The same run now has a median of 51 ms, and nothing over 153 ms.

**The test.** `TestTheBodiesOfRefusedCallsNeedNoTurn`, in which no turn ever comes. Both of its cases fail without the fix.

**What it costs.** Over HTTP/2 such a refusal comes when the body has, or at the request's deadline. Other bodies that no handler reads still take turns: those of malformed or forbidden requests, of a token with too many open,
and the rest of a request to the API that runs out of room, which would keep its memory while it waited. No format changes.

**Found by** a developer who was trying to break another's fix.
