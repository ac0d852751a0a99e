# P46: a group that wasn't running was let in

**How it showed.** `add-group --join 2` was run before the new nodes had been started. It said that the group was part of the grid, and exited with 0. From then on no `deploy` succeeded.

**The cause.** The command has two steps "so that no service is placed on a group that isn't running", but the second checked nothing.

**The fix.** The gateway refuses to add a group that was reserved, unless it serves within 10 s. A local grid reserves none, and waits for the nodes itself.

**The test.** `TestAGroupThatIsNotRunningDoesNotJoin`, in `internal/testing/e2e`. `TestAGroupsNumberIsNotTakenTwice` now starts the groups that it lets in.

**What it costs.** Nothing. No format changes.

**Found by** a developer, in the way that is told above.
