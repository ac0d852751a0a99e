# S5380: while any gateway was dead, a group's outage ended its listeners

Fixed, but open while the registry and half of the other gateways are down too.

**Found by** a model that tested the fix of [S4110](S4110-listeners-stayed-on-a-cut-off-gateway.md) on real processes, and had written none of the code. It came with that fix, and was never released.

**How it showed.** One of three gateways was killed, and a group was paused for 50 s. The healthy gateways closed their streams after 9 s, and 4 of 4 Go listeners ended for good.

**The cause.** A gateway took itself for cut off if any one other gateway didn't answer.

**The fix.** It does so only if neither the registry's leader nor most of the other gateways answer. The [options and the cost](../one-way-to-a-group.md) are with the design.

**What is left.** A gateway that hears none of those can't tell that they are down, and still lets its listeners go.

**The test** is `TestOnlyAGatewayThatIsCutOffLetsItsListenersGo` in `sim`, of which three cases fail without the fix. `TestTheLastGatewayKeepsItsListenersWhileAllElseIsDown` shows what is left, and is expected to fail.
