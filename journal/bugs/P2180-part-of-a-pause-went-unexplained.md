# P2180: part of a pause went unexplained

**Found by** `TestAPausedGatewayIsNamed`, which failed once on a busy machine. No answer was wrong.

**How it showed.** A gateway was paused for 1 s. The explanation of a call's wait gave 475 ms to the pause, and called the first 525 ms unexplained.

**The cause,** by reading. A late timer shows a pause from the time when it was due, and only what no earlier look has covered. An idle node has the lanes' timers, at most 100 ms off, and the watchdog's own, up to 2 s off.
After a pause they run in any order. If the watchdog's ran first, the others' looks found nothing left.

**The fix** (`unseen`, in [`process/watchdog.go`](../../internal/platform/process/watchdog.go)). A timer that was due before the recorded span adds the time between them.

**What it costs.** Nothing that was measured.

**The test.** `TestAPauseIsRecordedWholeThoughTheLaterTimerRunsFirst`, in `process`.
