# P932: after `close`, a move refused the calls that the service had accepted

**How it showed.** Another tenant's calls waited at a service, which was closed and then moved. All got `unknown_address`. They didn't run.

**The cause.** The destination admitted their copies anew, by the new audience and the quota of CPU. Those beyond `HeldCopyBytes` were turned back, and their resends were strangers too.

**The fix** ([`host/held.go`](../../internal/statemachine/host/departure/held.go)). A copy has been admitted. And a move waits for such calls if they might not be copied.

**What it costs.** That wait. Copying them all was tried first, and was far worse: [S1011](S1011-a-closed-services-move-cuts-a-stream.md).

**The tests.** `TestADestinationRunsTheCopiesOfAClosedServicesCalls` and `TestAServiceIsNotFrozenWithCallsWhoseResendsWouldBeShutOut`, in `host`.

**Found by** a model that tested the core and had written none of the code, on real processes.
