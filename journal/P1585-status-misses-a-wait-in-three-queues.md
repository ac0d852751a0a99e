# P1585: `status` misses a wait that is spread over three queues

Open.

**Found by** whoever fixed [P1224](P1224-status-missed-a-wait-in-two-queues.md).

**How it shows.** A call waits 2 s at each of three services in a chain. `status` reports no long wait.

**The cause.** A gateway hears only of the first two waits. It can't tell the rest from a long poll.

**Options.** Each outcome would have to carry the sum of the waits behind it. That was not built.

**The test.** `TestAWaitThatIsSpreadOverThreeQueuesIsReported`, in `router`, is expected to fail. A fix must also give its script that sum.
