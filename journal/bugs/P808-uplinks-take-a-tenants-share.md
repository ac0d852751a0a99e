# P808: a rollout failed the calls of a tenant with over 255 tokens

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** With 300 tokens and a call open on each, about a third of the calls failed.

**The cause.** The old process resends over one pipeline for each token. Its successor charged each as a client's, 1/256 of the tenant's share.

**The fix.** While a gateway has a predecessor, a pipeline from its own machine weighs as two plain requests. Marking the uplinks would be more exact, but a released build's have no mark.

**What it costs.** For that time, clients on the gateway's machine, or behind a proxy there, can open more pipelines: 8,192 for a tenant, and not 256.

**The test.** `TestATenantsOpenCallsAreForwardedHoweverManyTokensItHas` (`gateway`).
