# S1521: new Go clients went to a gateway that knew it was cut off

**Found by** a model that tested clients and had written none of the code, on real processes.

**How it showed.** With one of two gateways cut off, half of all runs of `meridian call` took over 10 s.

**The cause.** [S1425's fix](S1425-a-short-timeout-at-a-cut-off-gateway.md) covered only the API.

**The fix.** A pipeline's 101 says that its gateway isn't ready. A client that has other gateways tries each of those first.

**What it costs.** While none is ready, a client connects once more for each.

**The test.** `TestCallsGoToAnUnreadyGatewayOnlyIfNoneIsReady`, in `client`.
