# P5042: a `drain` that was still waiting closed its group again after `drain --undo`

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** The undo exited with 0. Within 2 s the first command had drained the group again, and it later called the group safe to retire.

**The cause.** `drain` polls by sending its request again. Each copy had a fresh place in the order of commands, so it counted as later than the undo.

**The fix.** All polls have the place of the first. The registry refuses one that an undo has overtaken, and the command then fails and says so.

**The test** is `TestADrainThatWaitsDoesNotUndoItsUndoing` in `e2e`.
