# S4110: listeners stayed on a gateway that was cut off, and heard nothing

**Found by** a model that tested subscriptions under cut links on real processes, and had written none of the code.

**How it showed.** Of 16 listeners that knew two gateways, 10 to 12 had no event, error or gap for 80 s.

**The cause.** A failed read was tried again for ever. Heartbeats went on, and they are a client's only test of its gateway.

**The fix.** If a topic's read has no answer, and some other gateway has none either, the topic's streams [close without `end`](../one-way-to-a-group.md). That takes 7 to 9 s. The TypeScript client now changes gateways after such a close, as the Go client did.

**The test** is `TestOnlyAGatewayThatIsCutOffLetsItsListenersGo` in `sim`.
