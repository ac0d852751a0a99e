# S1528: behind a proxy, commands never left a paused gateway

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** With the first of two gateways paused, every command but `call` failed after 60 s.

**The cause.** Only a handshake or a ping noticed a gateway that hangs, and a proxy answers those itself.

**The fix** (`client/probe.go`). While a request waits for its answer, a client with several gateways asks `/healthz` every 3 s. If that is silent for 6 s, the attempt fails as UNAVAILABLE.
That broke slow uploads: see [S1651](S1651-probes-cut-off-slow-transfers.md).

**What it costs.** Those probes. Each command that begins with the paused gateway still loses 9 s.

**The tests.** `TestRequestsLeaveAPausedGatewayBehindAProxy` and `TestASlowRequestOutlastsProbesThatAreAnswered`, in `client`.
