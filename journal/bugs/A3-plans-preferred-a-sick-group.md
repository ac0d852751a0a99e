# A3: plans preferred a sick group

**Found by** a model that tried other systems' public bug reports on release 4810e2f4, and had written none of the code.

**How it showed.** Services went to a group that had lost a replica, and to one whose flushes took 300 ms, though a healthy one had room.

**The cause.** Plans knew only loads, and a sick group has little.

**The fix.** A leader reports its missing replicas and the time of its commits. A group that is worse than the others gets services only to end an overload. See [one planner](../one-planner.md).

**The tests.** `TestASickGroupIsGivenServicesOnlyToEndAnOverload`, in `balance`, and `TestTheAutopilotPassesOverSickGroups`, in `sim`.
