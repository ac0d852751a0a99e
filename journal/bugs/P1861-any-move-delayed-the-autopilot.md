# P1861: any move in the grid delayed the autopilot by a second

**Found by** a model that attacked [P1633's fix](P1633-a-plan-missed-an-old-moves-arrival.md) and had written none of the code, on real processes.

**How it showed.** An idle service had moved 1.5 s before. The order for an overload came after 1.75 s, where E129 promises one.

**The cause.** For 5 s after any arrival, the autopilot measured that group for a second before it planned.

**The fix** ([`admin/latest.go`](../../internal/gateway/landscape/latest.go)). It keeps its readings of the last second, and uses those that follow the arrival. If 0.2 s of them show no new load, it waits for no more.
The orders then came after 0.86, 0.81 and 0.80 s.

**What it costs.** If a busy service has arrived in the last second, the order still waits for the rest of that second. A plan made sooner could overfill that group, which E126 forbids.

**The test.** `TestTheAutopilotWaitsOnlyForALoadThatItHasNotWatched`, in `admin`.
