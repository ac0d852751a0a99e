# L1421: a schedule whose first step was queued lost its place to a later timer

**How it showed.** One handler set a schedule for 9 s ago and its end for 2 s ago, while another timer was due. The end ran after the first of five steps.

**The cause.** Since [S931's fix](S931-a-timer-for-the-time-0-starves-others.md), a queued timer has the time at which it was queued. Its next step was before that, and so was taken for no schedule.

**The fix** ([`host/timers.go`](../../internal/statemachine/host/timers.go)). A step is compared with the time that was asked for, and takes its predecessor's place. `sdktest` does the same. It costs nothing.

**The test.** `TestAScheduleWhoseFirstStepWasQueuedKeepsItsPlace`, in `host`.

**Found by** a model that attacked that fix and had written none of the code, on real processes.
