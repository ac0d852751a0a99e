# P819: an idle group refused calls when its budget for modules was lowered

**How it showed.** With 48 modules that took turns in a third of the space, 374 to 860 of 28,800 calls were refused as `overloaded`.

**The cause.** A service that waited for its module reported that wait as a backlog, and the gateway refused calls to shorten it. One turn clears the whole mailbox, so that shortened nothing.

**The fix** ([`host/residence.go`](../../internal/statemachine/host/modules/residence.go)). That wait counts as a freeze does: it is not reported, and the estimate begins anew when it ends.

**What it costs.** Such a service's calls are bounded only by memory and by the gateway's window. Each reload visits the group's services once.

**The test.** `TestAWaitForAModuleIsNoBacklog`.

**Found by** a model that tested modules and had written none of the code, on real processes.
