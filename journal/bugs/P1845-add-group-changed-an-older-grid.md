# P1845: `add-group` on an older grid made a group that couldn't start

**Who found it.** A model that tested the operator's commands, and had written none of the code.

**How it showed.** On a provisioned grid of a3ed2929, the new program reserved a group's number, and founded disks that the hosts' program refused.

**The cause.** The command has a client of its own, and so missed the check of the grid's formats.

**The fix.** Both of its steps make that check. On a local grid it goes by the disks' formats.

**What it costs.** Until the rollout, a local grid's `add-group` needs the grid's own program too.

**The test.** `TestANewerProgramAddsNoGroupToAProvisionedGrid` and `TestANewerProgramAddsNoGroupToALocalGrid` (`node/rollout`).
