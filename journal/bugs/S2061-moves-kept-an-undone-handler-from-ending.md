# S2061: repeated moves kept an undone handler from ending

**Found by** a model that attacked [S1990's fix](S1990-withdrawals-kept-other-work-from-ending.md) and had written none of the code, on real processes. No answer was wrong.

**How it showed.** A handler that was worth 3.6 s of its tenant's quota of CPU named an unknown address. Its service was moved once a second, and the call had no outcome after 40 s.

**The cause.** The handler was [undone](../unknown-addresses.md) and charged, and its repeat waited for that charge to be paid. The registry's answer doesn't move with a service, so the next group began again.

**The fix** (`waitsForQuota`, in [`host/quota_wait.go`](../../internal/statemachine/host/quota_wait.go)). When the answer has just come, the service may go on with 160 ms of CPU more in debt: a full run for each shard.
Both runs are still charged. That call now ends at once. In the simulation, six such calls to three services that keep moving end in 17 to 19 s with 12 seeds. Before, none of those seeds had ended after 90 s.

| rejected, by reasoning | |
|---|---|
| Let the repeat go whatever the debt | A call that misses its deadline is never repeated. Its service's timers would then run with no bound, unless more were saved. |
| Charge only the repeat, twice | A handler that avoids its repeat would run for nothing. |

**What it costs.** A tenant can be that much further ahead of its quota, and its other work then waits longer. Its rate is the same. Nothing new is saved.
The repeat still waits if the registry took over a second, or if other groups have added more than that to the debt meanwhile. A move in that wait costs one more run: see [S2111](S2111-a-neighbours-lookup-takes-a-repeats-credit.md).

**The tests.** `TestMovesDoNotKeepUndoneHandlersFromEndingBehindAQuota`, in `sim`. `TestAnUndoneHandlerDoesNotWaitForTheQuotaAgain` and `TestAnUndoneHandlerThatIsNotRepeatedEarnsNoLastingCredit`, in `host`.
