# P1844: `up` said that the grid was ready while a group was down

**Who found it.** A model that tested the operator's commands, and had written none of the code.

**How it showed.** One group was paused, and a node of another was dead. `up` started that node, and exited with 0.

**The cause.** It waited only for the nodes that it had started.

**The fix.** If any node was running already, it also waits for a ready majority of the registry and of each group that is not retired.

**What it costs.** Beside a group that runs and can't serve, `up` fails only at its timeout, which is 10 minutes by default. If it is interrupted before then, it stops the nodes that it has started.

**The test.** `TestUpWaitsForAMajorityOfTheGroupsThatRunAlready` (`node/localgrid`).
