# H2: one token's falling numbers froze a gateway

**How it showed.** One pipeline sent 500,000 empty calls of one session, with falling or scattered numbers. Everyone else's calls
through that gateway waited for 20 to 107 s, and so did the revocation of the token.

**The cause.** A flow was a sorted slice, so each call moved all the others, on the lane that serves every client. Finding a
service's first held call could be made to walk a long queue again and again too.

**The fix.** A flow is a B-tree, and a service's held calls are a heap, in the order of its queue.

**The tests.** `TestTheOrderOfOneTokensNumbersDoesNotStallTheGateway` and `TestASessionWhoseNumbersFallDoesNotStopTheGatewayForEveryone`, on real
processes; `TestTheFirstHeldCallIsTheFirstInTheQueueInAnyOrderOfNumbers`.

**What it costs.** A few allocations for each flow that begins, and a logarithm for each call. `BenchmarkPipeline` with 30,000 services went from 5.7, 6.6 and 7.4 µs of CPU
for a call to 6.8, 6.8 and 9.1, on a busy machine and with all of the gateway's fixes. With one service the change was within the noise. No format changes.

**Attacked.** On real processes, with 500,000 resends of one call that have different timeouts, as many invented addresses, and as many acknowledgements with falling numbers.
A neighbour's longest waits were 0.07, 1.1 and 0.5 s. But 32 pipelines that went on sending invented addresses kept half a million calls on the lane. On a crowded machine the neighbour then waited
for 12 s, and the revocation for 8. A token now has 32,768 calls there at most, and both took about 1 s: `TestOneTokenHasOnlySoManyCallsWaitingForTheRouter`.

**Found by** the independent reviews of `f65167d`.
