# P1224: `status` missed a long wait that was spread over two queues

**Found by** reading [how health is judged](../health.md).

**How it showed.** A call waits 4 s for its service, and the call that its handler makes waits 4 s more. `status` says that all is well.

**The cause.** A gateway stopped counting a call's wait once its service had put the reply off.

**The fix** (`waitSoFar` in `router/backlogs.go`). It goes on counting for as long as the handler's calls are expected to wait.

**What it costs.** `status` then names the service that the client has called, and its group, though part of the wait is at the callee.

**What is left.** Time beyond that is not counted, such as that of a chain of calls which each wait under 5 s. A gateway can't tell it from a long poll, and no group on the way is slow.

**The test.** `TestTheWaitsOfACallAndOfThoseThatItMakesAddUp` (`router`).
