# P932: after `close`, a move refused the calls that the service had accepted

**How it showed.** Another tenant's calls waited at a service, which was closed and then moved. All got `unknown_address`. They didn't run.

**The cause.** The destination admitted their copies anew, by the new audience and the quota of CPU. Those beyond `HeldCopyBytes` were turned back, and their resends were strangers too.

**The fix** ([`host/held.go`](../internal/statemachine/host/held.go)). A copy has been admitted. And the source copies all calls up to the last whose caller is now shut out.

**What it costs.** Such a freeze may send the service's whole queue of clients' calls.

**The tests.** `TestADestinationRunsTheCopiesOfAClosedServicesCalls` and `TestASourceTurnsBackNoCallWhoseResendWouldBeShutOut`, in `host`.

**Found by** a model that tested the core and had written none of the code, on real processes.
