# L1520: a gateway with cut links let `revive` end a live group

**Found by** a model that tested the clients and had written none of the code, on real processes.

**How it showed.** One gateway reached the registry, but neither group 1 nor the other gateway. `revive 1 --yes` succeeded through it, and lost all 61 calls since the backup.

**The cause.** Only that gateway judged whether the group was down.

**The fix.** Before the gateway's 5 s of watching, the registry gives the group something to acknowledge. It refuses to condemn a group that has acknowledged anything since. A group that is condemned already is not asked again, so a retirement can always be finished.

The registry's own measure of silence was not used. It may undercount on a slow machine, and would then refuse a dead group.

**The cost.** One more command. A group that no gateway reaches, but the registry does, must be stopped before it can be revived. A group that is cut off from both this gateway and the registry still counts as dead, as it must.

**The test.** `TestAGroupThatAnswersTheRegistryIsNotCondemned`, in `registry`.
