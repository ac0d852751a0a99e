# P1585: `status` misses a wait that is spread over three queues

Open.

**Found by** whoever fixed [P1224](P1224-status-missed-a-wait-in-two-queues.md).

**How it shows.** A call waits 2 s at each of three services in a chain. `status` reports no long wait.

**The cause.** A gateway hears only of the first two waits. It can't tell the rest from a long poll.

**What was tried.** A group already hears of the backlog beyond a callee ([`beyond.go`](../../internal/statemachine/host/beyond.go)). The wait that it tells a gateway was made the sum of the stream's, the callee's and that one, where it is the longest of them.
In a unit test, two further waits of 2 s were then told as 4 s. The 14 scenarios of admission passed. It was not kept:

- If one of the callee's recent outcomes had led to no backlog, it still told 2 s. By reading, a fourth queue is missed too.
- The gateway charges that same figure to one group when it decides on refusals. By reading, two waits that are each tolerated could then make that group count as overloaded.

So the sum needs a field of its own, in each outcome and in the answer to a gateway. That changes the protocol, and was not built.

**The test.** `TestAWaitThatIsSpreadOverThreeQueuesIsReported`, in `router`, is expected to fail. A fix must also give its script that sum.
