# A6: restarts piled the leaders in one zone

**Found by** a model that tried other systems' public bug reports on release 4810e2f4, and had written none of the code.

**How it showed.** After two runs of `meridian restart`, one zone of three led all seven groups, and still did a minute later.

**The cause.** A tie among successors goes to the lowest index, and nothing spread leaders.

**The fix.** Gateways ask leaders to hand over until zones and machines are even. See [one planner](../one-planner.md).

**The tests.** `TestLeadersThatHavePiledUpInAZoneAreSpread`, in `sim`.
