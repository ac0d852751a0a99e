# Calls from Go travel in a pipeline of our own

**The problem.** The aim is 20 µs of CPU for a call over all replicas, and the gateway's share counts. One HTTP
request for each call was likely to cost more than that by itself.

**Measured**, with `go test ./internal/gateway -run '^$' -bench . -benchtime 1.5s -count 3 -cpu 8`, on a 32-core
machine that others were using. The figure is the CPU of one process that holds the client, the gateway, the router
and a stand-in for the groups, for a call of 128 bytes on loopback without TLS.

| way in | CPU for a call, three runs | allocations | calls/s |
|---|---|---|---|
| HTTP/2, 256 requests at a time on one connection | 177, 212, 207 µs | 141 | 27,000 to 31,000 |
| HTTP/1.1, 256 connections | 71, 74, 70 µs | 107 | 95,000 to 99,000 |
| pipeline, 4,096 calls in flight to 30,000 services | 5.6, 5.9, 5.5 µs | 3 | 560,000 to 590,000 |
| pipeline, one call at a time | 21, 22, 22 µs | 21 | 51,000 to 55,000 |

All four ways are still in the gateway, as curl needs the first two. One profile of the third row gave about 1.7 µs
to the client, 2 µs to the gateway and router, 0.6 µs to the stand-in, and 1 µs to the garbage collector, which runs
often in a benchmark's small heap.

**The choice.** Upgrade an HTTP/1.1 request to a stream of frames, each of many calls. It shares the port, the
certificate and the token check with everything else. Nothing waits to fill a batch: each writer sends what gathered
during its last write, so the last row has no added delay, and batches grow with the load by themselves.

A gRPC stream of batches was only reasoned about. It would have spared us a small format, but it decodes each call
into allocations, and puts HTTP/2's flow control and a goroutine hop in each direction.

**A surprise.** HTTP/2 took almost three times the CPU of HTTP/1.1. We did not profile why.

**Left on the table.** A call's bytes are copied several times in the gateway, and about 900 bytes are allocated for it
in the whole process. The router copies each call on purpose: otherwise one slow call would keep its whole frame
alive, and a token's limit on bytes would not bound its memory.
