# P818: one node on the new build made a rollout fail

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** One gateway had been restarted with the new program. The rollout ended with an error that named no node.

**The cause.** The command took the newest formats of any node for the grid's.

**The fix.** It takes those of the registry's replicas that serve, and uses only the gateways that reach the registry. A stray gateway needs nothing. A stray replica is named, and counts as one that is down.

**What it costs.** Up to 5 s, to find out that a stray gateway doesn't reach the registry.

**The test.** `TestANodeThatRunsTheNewBuildAlreadyDoesNotSpeakForTheGrid` (`node/rollout`).
