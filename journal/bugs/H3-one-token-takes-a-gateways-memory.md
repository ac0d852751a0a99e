# H3: one token took a gateway's memory

**How it showed.** A `call` token reached 3 GiB in three ways: replies of 1 MiB that it didn't read, compressed requests that it abandoned, and frames
of a pipeline that waited for the router.

**The cause.** Only a call's body was charged, and only until its outcome.

**The fix.** Whatever a request makes the gateway hold is charged to its token until it is let go.

- Every response, to a call or of the API, counts as unsent while it is written, at its size before compression, and has 30 s for each MiB (`gateway/response.go`). Tokens share
  a pool of that. Calls are refused once half of the token's part is taken, so a slow reader seldom loses a reply.
- An API request is charged as it is read, for the most that it could unpack to, and then for what it is (`gateway/request.go`). The charge, and
  its place among the token's open requests, last until the router has called back for all that it was given.
- A token's pipelines may have 64 MiB of frames that the router has not taken. Further ones stay in their connections.

Four relatives were found by reading. A reply pinned its whole frame of answers, and is now copied if that is much larger. A resend without the body kept
a large call in the router after its charge had ended, and now can't outlast it. An address stayed in the queue of lookups after its calls had timed out. An
idle pipeline kept 4 MiB of buffers.

**The tests.** On real processes, `TestRepliesThatAreNotReadOverHTTPAreCharged`, `TestRepliesThatAreNotReadDoNotFillAGateway`,
`TestRequestsThatAreAbandonedStayCharged` and `TestFramesThatWaitForTheRouterCountAgainstTheGatewaysMemory`. They now send a least number of requests, however
slow the machine is. Those in `gateway/memory_test.go` stop the router and count, so they depend on no speed at all. In the router,
`TestAResendWithoutTheBodyDoesNotKeepTheBodyInTheRouter` and `TestAnAddressThatNobodyWaitsForIsNotLookedUp`.

**What it costs.** A few deadlines and one more frame of HTTP/2 for each request, and a copy of some replies: a call over HTTP/2 went from 125 to 132 µs of CPU
to 131 to 151 (`BenchmarkHTTP`, three runs each). A token with over 150 MiB of unread
replies is refused calls over HTTP. One with 1,024 abandoned requests is refused until they time out. No format changes.

**Attacked.** It broke in three ways, each with over 3 GiB on real processes: [tiny headers](H1-strangers-take-a-gateways-memory.md) on connections that had once shown a token;
the same headers on calls that were let in; and malformed requests of HTTP/2 behind one that had a token. Now a request has at most 128 headers, each token has a lobby for its
connections on which nothing is let in, and it may keep 256 connections of HTTP/2 busy. Beyond that it is `rate_limited`. So a token with over 1,024 well-used connections that are idle loses
the oldest. The tests are `TestTinyHeadersDoNotTakeAGatewaysMemory`, `TestMalformedRequestsAfterATokenDoNotTakeAGatewaysMemory`,
`TestATokensWaitingConnectionsAreBoundedByWhatTheyHaveSent` and `TestATokenPaysForOnlySoManyBusyConnections`. It held against 1,000 messages of gRPC that announce 25 MiB and
never come, and against 500,000 calls to invented addresses.

**Attacked again.** With honest clients: 250 connections of HTTP/2, and 1,000 of HTTP/1, lost no call. Larger pools did, which is [H23](H23-a-large-pool-loses-calls.md).

**Found by** the independent reviews of `f65167d`.
