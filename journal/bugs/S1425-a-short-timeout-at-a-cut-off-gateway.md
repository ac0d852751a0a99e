# S1425: with a short timeout, commands stayed with a gateway that was cut off

**The cause.** After [S1121's fix](S1121-commands-stayed-with-a-cut-off-gateway.md) a gateway said that it wasn't ready, but only with its answer, which took 15 s.

**The fix.** A client that has further gateways asks such a one to refuse at once. It comes back to that one if no other takes the request.

**What it costs.** While no gateway is ready, a request takes one more round trip for each.

**The test.** `TestRequestsLeaveAGatewayThatIsCutOff`, in `client`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
