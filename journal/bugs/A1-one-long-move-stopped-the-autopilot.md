# A1: one long move stopped the autopilot for all groups

**Found by** a model that tried other systems' public bug reports on release 4810e2f4, and had written none of the code.

**How it showed.** A large service was copied off one group for a minute. Another group got hot meanwhile, and had no order in 30 s.

**The cause.** The registry allowed one order of the autopilot at a time, in the whole grid.

**The fix.** Only the two ends of a move wait for it, and for 10 s at most. A group that still has load on its way out is given nothing. See [one planner](../one-planner.md).

**The tests.** `TestTheAutopilotsMovesHoldUpOnlyTheirOwnGroups`, in `registry`, and `TestTheAutopilotRelievesOneGroupWhileAnothersMoveIsStuck`, in `sim`.
