# P2041: deploys kept a revival from ending

**Found by** a model that tested the operator's tools on real processes, and had written none of the code.

**How it showed.** On 24 groups, someone deployed a service every 2 s. Each `revive 1 --yes` failed, since yet another group had "yet to compile the module".

**The cause.** The registry chooses the emptiest groups as heirs when it condemns the lost group, and sends them the modules. It chooses afresh when it retires that, some seconds later. By then others were the emptiest.
[S1846](S1846-deletions-kept-a-revival-from-ending.md) had mended only the modules' part of this.

**The fix.** Once the group is condemned, a service goes to the emptiest of the groups that have been sent its module. If nothing has changed, those are the same heirs as before. Others are chosen only if none of them can take it any more.

Saving the plan would have needed new state, and the same way out. Preferring the groups that have *compiled* the module would pile services on those that had it before, whenever an heir is slow.

**What it costs.** The heirs were the emptiest when the revival began, and may no longer be. Two groups that are revived at once may choose the same ones. `rebalance` evens that out.

**The tests.** `TestADeployDoesNotChangeTheHeirOfAPlannedRevival` and `TestAPlannedHeirThatCanNoLongerTakeAServiceIsPassedOver`, in `registry`.
