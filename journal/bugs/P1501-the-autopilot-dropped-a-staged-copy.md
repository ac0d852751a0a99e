# P1501: the autopilot dropped an operator's staged copy

**Found by** a model that tested the core and had written none of the code, on real processes.

**The cause.** The plan for a group over its budget for modules moves whole families of services, and didn't look at their copies.

**The fix.** Such a family goes where the copy is, or stays. The registry also refuses any order of the autopilot's that would drop an operator's copy, since that may have been staged after the plan.

**The cost.** A family with copies on two groups stays, and the plan says so.

**The tests.** `TestPlansCountModules`, in `balance`, and `TestTheAutopilotDropsNoCopyOfAnOperators`, in `registry`.
