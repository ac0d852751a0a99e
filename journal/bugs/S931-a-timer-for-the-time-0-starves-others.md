# S931: a timer that calls kept setting for the time 0 starved all others

**How it showed.** Each call of a busy service set `flush` for 0, meaning "at once". A reply that was deferred for 0.5 s came after 17 s.

**The cause** was [L820's fix](L820-timers-for-past-times.md), which let a past timer keep its place, and guarded only against one that sets itself. `flush` was always first, and never due before the next entry.

**The fix** ([`host/timers.go`](../../internal/statemachine/host/timers.go)) replaces that guard. If some timer is due already, a handler's past timers go behind it, in their own order.
The exception is a timer's handler that sets only times after its own: that is a schedule which is catching up, and it ends.

**Options.** Passing over a timer until its entry has come keeps more of the order. But a service that gets one step in each entry would still spend them all on `flush`.

**What it costs.** D21 has that exception. Its first form had a bug of its own: [L1010](L1010-queued-timers-run-out-of-order.md).

**The test.** `TestTimersThatCallsKeepSettingForTheTime0HoldUpNothing`, in `host`.

**Found by** a model that tested the core and had written none of the code, on real processes.
