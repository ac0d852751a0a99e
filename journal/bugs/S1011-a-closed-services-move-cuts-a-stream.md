# S1011: moving a closed service cut the stream between two groups for good

**How it showed.** Over 40 MiB of clients' calls waited at a service that was closed and then moved. Nothing passed from its group to the destination again.

**The cause** was the first fix of [P932](P932-a-move-after-close-refuses-accepted-calls.md), which no release had. It copied all those calls in one message, whatever their size. That fitted no frame. It had taken the bound for a matter of speed.

**The fix** ([`host/held.go`](../../internal/statemachine/host/departure/held.go)). The bound holds again. A service with such calls is not frozen until they have run.

**What it costs.** If they can't, the move is aborted: [P1014](P1014-a-closed-service-with-a-backlog.md). Calls beyond the bound are still refused if the `close` comes during the freeze. They don't run.

**The test.** `TestAServiceIsNotFrozenWithCallsWhoseResendsWouldBeShutOut`, in `host`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
