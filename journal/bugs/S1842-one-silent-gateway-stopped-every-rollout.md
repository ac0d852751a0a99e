# S1842: one silent gateway stopped every rollout

**Who found it.** A model that tested the operator's commands, and had written none of the code.

**How it showed.** The first of two gateways was paused. Every `rollout` and `rollout --withdraw` failed after 5 s.

**The cause.** Until some gateway had answered, the command's whole patience was that of one attempt. Each run began with the first gateway.

**The fix.** It allows 5 s for each gateway. The client leaves one at which an attempt has timed out.

**What it costs.** If all gateways are down, the command says so after 5 s for each.

**The test.** `TestEachGatewayIsTriedBeforeTheGridCountsAsSilent` (`node/rollout`).
