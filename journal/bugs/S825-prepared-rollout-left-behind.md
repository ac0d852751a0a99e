# S825: `rollout` exited with 0, and left moves and backups held

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** A rollout between equal formats was killed in step 2, and the nodes were then started with the new program. The next run said that the grid ran this build already.

**The cause.** The command returned when no node needed the program, and never looked at the registry.

**The fix.** That path withdraws a prepared rollout, and orders its moves again. A gateway that was never fenced now takes a withdrawal too.

**What it costs.** Nothing.

**The test.** `TestAPreparedRolloutIsEndedThoughTheNodesHaveGotTheProgramInAnotherWay` (`node/rollout`).
