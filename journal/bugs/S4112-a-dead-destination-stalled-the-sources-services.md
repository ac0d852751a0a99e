# S4112: a dead destination stalled the source's services

**Found by** a model that tested moves and had written none of the code, on real processes.

**How it showed.** The destination of an order of 300 services was killed. Services that then wrote under 5 MiB waited 10 to 14 s for their next call.

**The cause.** Only a move that was already sending its writes was spared while its destination was silent. Those whose copies had not ended shared one credit until they were aborted, 30 s later.

**The fix.** A move whose destination is silent has no part in the shared credit. Until it sends, it has credit for each entry. Its stream may be idle then, so silence is also told by the groups that the leader has lately heard. See [the decision](../moves-that-send-nothing.md).

**The test.** `TestAMoveThatSendsNothingSlowsNobody`, in `host`.

**A part is open,** since the fix of [P5400](P5400-an-order-with-a-rate-filled-its-source.md). Once the backlogs take 1/32 of their room, a silent destination spares no service while the stream to it is idle. The source would have to know for how long it has been silent. `TestASilentDestinationSlowsNobodyOnSmallDisks`, in `host`, is expected to fail.
