# P1502: a warm group hid an idle one from `rebalance`

**Found by** a model that tested the core and had written none of the code, on real processes.

**The cause.** A plan chose the least pressed group, which counts idle services and bytes too, and only then asked whether the load would fit there.

**The fix.** It chooses among those where the load fits. That holds for staging, drains and crowded modules too, and costs nothing.

**The test.** `TestAnIdleGroupWithManyServicesIsNotHiddenByAWarmOne`, in `balance`.
