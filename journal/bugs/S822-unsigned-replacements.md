# S822: a group that was down never found the machines that d62a20c had replaced

**Who found it.** A model that tested rollouts, and had written none of the code.

**How it showed.** After the rollout, its calls to the other group had no outcome, though every node was up.

**The cause.** The registry kept those replacements with no signature, and nodes ignore such.

**The fix.** A rollout ends by signing each one on which the registry and the plan agree. The plan alone may be stale, and would readmit an ended machine. The registry's word alone is what the signature guards against.

**What it costs.** A grid that has come from d62a20c gets the signatures at its next `rollout`, even one that changes nothing.

**The test.** `TestAGroupThatWasDownFindsTheMachinesThatTheFirstReleaseReplaced` (`e2e/upgrade`).

That signing and its test went with format 27: [older grids upgrade by way of 4810e2f4](../one-layout.md), which does it.
