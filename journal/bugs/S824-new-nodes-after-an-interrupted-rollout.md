# S824: `replace` and `add-group` hung after an interrupted local rollout

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** After Ctrl-C in step 3 all nodes switched by themselves. New nodes then started the old program, and found no other.

**The cause.** The command took any error to mean that the grid had not switched. It kept the old program as the grid's own, and deleted `meridian.next`.

**The fix.** Before a local grid starts new nodes, it takes the program that its nodes' marks name. A rollout that has not finished leaves `meridian.next` in place.

**What it costs.** One program's space in the grid's folder, until a rollout finishes.

**The test.** `TestNodesThatAreAddedAfterAnInterruptedRolloutRunTheNewProgram` (`node/rollout`).
