# S4110: listeners stayed on a gateway that was cut off, and heard nothing

Fixed, but open for a gateway that still hears the registry or most other gateways.

**Found by** a model that tested subscriptions under cut links on real processes, and had written none of the code.

**How it showed.** Of 16 listeners that knew two gateways, 10 to 12 had no event, error or gap for 80 s.

**The cause.** A failed read was tried again for ever. Heartbeats went on, and they are a client's only test of its gateway.

**The fix.** If a topic's read has no answer, and [neither the registry nor most other gateways](S5380-a-dead-gateway-made-an-outage-end-listeners.md) answer, the topic's streams [close without `end`](../one-way-to-a-group.md). That takes 7 to 9 s. The TypeScript client now changes gateways after such a close, as the Go client did.

**What is left.** A gateway keeps its listeners if it still hears the registry or most other gateways, though only a gateway that it doesn't hear reaches their group. They get their events when the cut ends.

**The test** is `TestOnlyAGatewayThatIsCutOffLetsItsListenersGo` in `sim`. `TestAGatewayThatHearsOnlyTheRegistryLetsItsListenersGo` shows what is left, and is expected to fail.
