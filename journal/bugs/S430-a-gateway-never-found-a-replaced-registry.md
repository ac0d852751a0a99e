# S430: a gateway that was down while the registry's machines were replaced never found it again

**How it showed.** A gateway was down while each replica of the registry was replaced. Afterwards it worked only through another gateway's relay. When that one stopped, all its requests to the registry timed out, for good, and so did calls to later groups. Nothing was lost.

**The cause.** It asked for the directory only at the addresses that it knew, and no replica dials a gateway that has not called.

**The fix.** [S420's rule](S420-a-gateway-never-met-an-added-group.md), for every replica that the grid didn't begin with: a replacement, too, greets every gateway every 2 s. Its address is in its certificate.

**The test.** `TestAGatewayFindsARegistryThatWasReplacedWhileItWasDown`, in `internal/gateway/admin`, on real processes.

**What it costs.** Those probes.

**Attacked.** The case that showed it was run again on real processes, and the gateway served calls and requests alone. It also found a first group whose machines had all been replaced while it was down.

**Found by** a model that had written none of the code, on real processes.
