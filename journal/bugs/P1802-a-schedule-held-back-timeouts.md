# P1802: a schedule that was catching up held back its service's timeouts

**Found by** a model that tested the core and had written none of the code, on real processes.

**How it showed.** A service ticked every 2 ms. After an outage of a minute, the timeout of its `DeferUntil` came 26 to 30 s late, on an idle group. a3ed2929 ran it at once, but out of order.

**The cause** was [L820's fix](L820-timers-for-past-times.md). Later timers wait for a schedule that is behind, and that took one step in each entry.

**The fix** (`commitTimers`, in [`host/handler.go`](../../internal/statemachine/host/handler.go)). A step whose time is after the last one's, and before the present, may run in the same entry. `sdktest` does likewise.

**What it costs.** Such a service uses its whole share of the group until it has caught up. Its later timers still wait for that work.

**The test.** `TestAScheduleCatchesUpInFewEntries`, in `host`.
